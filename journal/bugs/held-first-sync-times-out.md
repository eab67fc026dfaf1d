# A table's first copy never ended while a standby lagged

Status: fixed
Cases: `held_first_sync_times_out`

**Found by** the tester of the fixes to the agent, a model. With `idle_in_transaction_session_timeout` at 5 s and one standby's replay stalled, none of a subscriber's four tables was ready after 60 s. They used to take 4 s.

**Cause.** [The hold on the copy's `COMMIT`](failover-strands-a-first-sync.md) leaves its transaction idle for up to 10 s. The server ended it, and the subscriber began the table again.

**Fix.** Before it waits, the proxy lifts that timeout and `transaction_timeout` for the transaction.

**Rejected.** To hold the answer in place of the `COMMIT`. It could then be passed on after the primary's loss.

**Cost.** One round trip for each table. While a voter's replay lags, each table still waits for that, up to 10 s.

**Test.** The case failed 2 of 2 times before the fix, and passed 21 of 21 after it.
