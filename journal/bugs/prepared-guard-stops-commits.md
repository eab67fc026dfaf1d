# A prepared transaction that holds a backend's guard stops its commits

Status: open
Cases: `prepared_guard_stops_commits`

**Found by** the developers, and since reproduced. It takes `max_prepared_transactions` above 0, and a role that locks Holdfast's own advisory keys. Nothing is lost.

**Cause.** A commit waits for the advisory lock of its backend. The agent [ends a session](forged-marker.md) that holds another's, but a prepared transaction has none.

**Considered.** The agent could roll it back, but its coordinator has been promised that it can commit. A commit that went on without its guard could be signalled in its wait for the standbys, and would be missed when the `async` mode closes.
Any other lock that needs no privilege can be taken in the same way.

**Test.** An expected failure in `test/known`.
