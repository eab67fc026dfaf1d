# Beside a prepared transaction, a standby keeps a dead primary's locks

Status: open
Cases: `prepared_transaction_keeps_dead_locks`

**Found by** the developers, by reading, and since reproduced. The primary died in the middle of an `ALTER TABLE`, while an older prepared transaction was open. Eight of eight readers of that table still waited after 12 s.

**Cause.** A standby frees only the locks of transactions [older than the oldest running one](../promotion-obstacles.md#not-done).

**Not tried.** A standby whose startup process holds a lock for an xid that has ended could be taken off the list for reads.

**Test.** An expected failure in `test/known`.
