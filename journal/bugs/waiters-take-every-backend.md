# Statements that wait for a table's lock took every backend

Status: fixed
Cases: `table_lock_under_a_burst`, `table_lock_beside_a_common_write`, `table_lock_takes_every_backend`, K24, D35, `reads_of_a_locked_table_take_every_backend`, `slow_writes_to_a_locked_table_take_every_backend`, `commit_prepared_behind_its_waiters`, `lock_waiters_make_way`, `replica_waiters_make_way`, `waits_are_ended_on_a_full_pool`

**Found by** the developers and by a review of commit 3599dc4. Twenty different writes to a locked table, on a budget of 16, gave a write to another table 53300.

**Cause.** A statement keeps its backend while it waits. [The scheduler](../scheduler.md) kept the last backend from one shape of statement, but not from many shapes.

**Built, and failed.** The last backend was kept from every request for a table that had half of the line. That passed the case. But then the writers of one hot row kept out all other writes to their table:
`TestOtherWritesGoOnWhenARowBecomesHot` served none, for each of 20 seeds. The proxy cannot tell a wait for a row from a wait for its table.

**Fixed.** A table now counts only the shapes that are too rare to be held back themselves. While DDL on it is announced, it counts all of them, reads too.
A transaction counts against the table of its latest statement, and is held back for any table that its like have gone on to.

Under a lock that nobody has announced, a common write still took all backends but one, and any other statement for that table took the last.
Now, when a table's backends have stood still for 50 ms, the proxy asks their node's agent whether they wait for a relation's lock. If so, the table counts as if DDL on it were announced.

A burst could still take every backend within those 50 ms. Now, when writes to one table have taken half of the line and given none back, the last backend waits for the agent's answer.

**Cost.** If the table is not locked, such a write waits for the first backend that comes back, or about 50 ms, and those behind it wait too.

**Replaced.** That missed a server so slow that none of the burst had reached the lock in 50 ms, and a burst of reads on the primary. The rule for bursts and its cost are gone, and [waiters make way](../lock-waiters.md) instead.

**Test.** Those of `internal/pool/table_test.go` and `displace_test.go`, and the cases.
