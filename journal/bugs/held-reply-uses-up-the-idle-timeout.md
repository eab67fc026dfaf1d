# A held reply used up a block's idle timeout

Status: fixed

**Found by** [a run of CI](../ci-runs.md#a-held-reply-uses-up-the-idle-timeout). A client got its reply, and then FATAL 25P03 before it had been idle for `idle_in_transaction_session_timeout`.

**Cause.** The server counts from when it sent the reply. The proxy excused its FATAL only while the hold lasted.

**Fix.** It also does after a hold of over 0.1 s. The transaction is recovered as after any loss of its backend, and the session ends with 25P03 only if it stays idle for as long again as the hold lasted.

**Limit.** The backend is gone all the same, so a transaction that has written gets 40001.

**Cost.** None.

**Test.** `TestAClientGetsBackTheIdleTimeThatAHoldHasUsed` in `internal/relay`.
