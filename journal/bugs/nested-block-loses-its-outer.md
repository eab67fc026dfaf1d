# An outer block ended with no exception, and nothing stored

Status: fixed
Cases: `django_nested_atomic_loses_outer`, `failover_in_nested_rollback_loses_outer`, `worker_death_in_nested_rollback_loses_outer`, `chain_after_40001_loses_options`, `chain_after_a_workers_death`, `prepare_transaction_leaves_a_lost_block`, `failed_prepare_transaction_stays_in_block`

**Found by** a reviewer of the code, a model. With Django and psycopg, after a failover or a worker's death.

**Cause.** A lost block failed `ROLLBACK TO`, which no server does on a connection that lives. Those drivers drop that error, and end the outer block with a plain `ROLLBACK`.
The proxy spared the command only until it had sent its error, only as a simple Query if it was under way, never if it was under way at a worker's death, and there only under 16 savepoints or fewer.

**Fix.** [One rule](../swallowed-errors.md): savepoint commands and `DEALLOCATE` succeed wherever they would on a server, and all work and `COMMIT` fail.
A request that was under way is read again and answered like a new one, by the same code after both faults. A checkpoint keeps the 16 innermost savepoints, and any name is accepted beyond them.

Two faults lay beside it. `ROLLBACK AND CHAIN` succeeded once the error had been sent, without the block's options; it now always fails. `PREPARE TRANSACTION` failed and left the block open; it now ends it.

**Cost.** A loop that retries inside a savepoint never succeeds, as in a serializable transaction that PostgreSQL has doomed. A checkpoint holds the request that is under way in a block, up to 64 KiB.

**Test.** `TestALostBlockAnswersByOneRule` and `TestALostBlockOutlivesFurtherWorkers` in `internal/relay`.
`TestANestedTransactionIsStoredIfAndOnlyIfItsDriverSaysSo` in `test/drivers` cuts every driver at every request, by both faults.
