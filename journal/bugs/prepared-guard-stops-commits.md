# A prepared transaction that holds a backend's guard stops its commits

Status: fixed
Cases: `prepared_guard_stops_commits`

**Found by** the developers, and since reproduced. It takes `max_prepared_transactions` above 0, and a role that locks Holdfast's own advisory keys. Nothing is lost.

**Cause.** A commit waits for the advisory lock of its backend. The agent [ends a session](forged-marker.md) that holds another's, but a prepared transaction has none.

**Considered.** The agent could roll it back, but its coordinator has been promised that it can commit. A commit that went on without its guard could be signalled in its wait for the standbys, and would be missed when the `async` mode closes.
Any other lock that needs no privilege can be taken in the same way.

**Fix.** The agent ends the backend that waits, within about a second. Its client gets FATAL 57P01 and nothing has committed, and the backend that replaces it has another guard.

**Not covered.** A role that takes the new guards too, or the two keys that all backends share, makes those commits fail in the same way until its prepared transaction is ended.

**Test.** `TestACommitDoesNotWaitForAPreparedTransactionThatHoldsItsGuard` in `internal/control`.
