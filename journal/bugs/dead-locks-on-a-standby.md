# Beside a prepared transaction, a standby kept a dead primary's locks

Status: fixed
Cases: `prepared_transaction_keeps_dead_locks`

**Found by** the developers, by reading, and since reproduced. The primary died in the middle of an `ALTER TABLE`, while an older prepared transaction was open. Eight of eight readers of that table still waited after 12 s.

**Cause.** A standby frees only the locks of transactions [older than the oldest running one](../promotion-obstacles.md#not-done).

**Fix.** `postgres/locks.go`. Where prepared transactions are allowed, the agent notes the exclusive locks that its standby brings into an epoch, or has when the agent or server starts. While any is left, proxies send it no reads.

**Cost.** The primary takes those reads, also when the lock is a live prepared transaction's, since `pg_locks` does not say whose it is.

**Under Patroni,** `observe/locks.go` does the same for each of the agents' epochs, since a restart in place leaves such locks too. There a standby serves no reads until it has said that it has none.

**Test.** `TestAStandbySaysSoWhileItHasADeadTransactionsLock`, and `TestAStandbyWithADeadTransactionsLockServesNoReads` in `test/patroni`.
