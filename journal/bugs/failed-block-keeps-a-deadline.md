# A request got 57P03 at once, by the deadline of an earlier failover

Status: fixed
Cases: `failed_block_keeps_a_deadline`

**Found by** a reviewer of the code, a model.

**Cause.** The recovery of a block that had already failed left its deadline set, and the session's next request was held to it.

**Fix.** Every new request starts with none. That costs nothing.

**Test.** `TestARequestDoesNotInheritTheDeadlineOfAnEarlierRecovery` in `internal/relay`.
