# Statements that wait for a lock can take every backend

Status: open
Cases: `table_lock_takes_every_backend`, `advisory_waiters_starve_holder`, K24, D35

**Found by** the developers and by a review of commit 3599dc4. Twenty different writes to a locked table, on a budget of 16, gave a write to another table 53300. On a budget of 4, so did 15 waiters for an advisory lock to its holder's second connection. On 8 that passes.

**Cause.** A statement keeps its backend while it waits. [The scheduler](../scheduler.md) keeps the last backend from one shape of statement, but not from many shapes, and not on a very small share.

**Not tried.** Waiters that have done nothing yet could be cancelled and queued again. They would lose their place at the lock.

**Test.** Both cases are expected failures in `test/known`.
