# Statements that wait for a table's lock can take every backend

Status: open
Cases: `table_lock_beside_a_common_write`, `table_lock_takes_every_backend` (fixed), K24, D35

**Found by** the developers and by a review of commit 3599dc4. Twenty different writes to a locked table, on a budget of 16, gave a write to another table 53300.

**Cause.** A statement keeps its backend while it waits. [The scheduler](../scheduler.md) kept the last backend from one shape of statement, but not from many shapes.

**Built, and failed.** The last backend was kept from every request for a table that had half of the line. That passed the case. But then the writers of one hot row kept out all other writes to their table:
`TestOtherWritesGoOnWhenARowBecomesHot` served none, for each of 20 seeds. The proxy cannot tell a wait for a row from a wait for its table.

**Fixed.** A table now counts only the shapes that are too rare to be held back themselves. While DDL on it is announced, it counts all of them, reads too.
A transaction counts against the table of its latest statement, and is held back for any table that its like have gone on to.

**Still open.** Under a lock that nobody has announced, a common write takes all backends but one, and any other statement for that table takes the last. Reads can take all of the replicas' backends, as they can in the first 50 ms of an announced one.
To tell these from a hot row takes the agent's reading of `pg_locks` on every server, and a way to take a backend back from a waiter, which would lose its place at the lock. Neither has been built.

**Test.** `TestThoseWhoWaitForOneTableLeaveOthersABackend` in `internal/pool`, and an expected failure in `test/known`.
