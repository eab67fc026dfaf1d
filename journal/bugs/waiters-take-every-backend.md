# Statements that wait for a table's lock can take every backend

Status: open
Cases: `table_lock_takes_every_backend`, K24, D35

**Found by** the developers and by a review of commit 3599dc4. Twenty different writes to a locked table, on a budget of 16, gave a write to another table 53300.

**Cause.** A statement keeps its backend while it waits. [The scheduler](../scheduler.md) keeps the last backend from one shape of statement, but not from many shapes.

**Only argued.** The guard could count by table in place of shape. That would pass the case, but a migration's lock also stops reads, which the guard never holds back.
Waiters that have done nothing yet could be cancelled and queued again. They would lose their place at the lock, and the proxy does not know which of its slow statements wait for one.

To tell them apart takes the agent's reading of `pg_locks` on every server, and a queue that keeps them from coming straight back. Neither has been built.

**Test.** An expected failure in `test/known`.
