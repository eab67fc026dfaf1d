# A block that had seen an error made way, and got 40001

Status: fixed
Cases: `displaced_after_an_error`

**Found by** a tester, a model, with the checker of clients' records, in a run with no failover near.

**Cause.** A block that waits for a lock may be rolled back and run again if its client has seen no data. Rows, tags and notices counted as data, but an error under a savepoint did not. A duplicate key is data, and may be gone by the second run.

**Fix.** Every error counts, but for those that the proxy causes in order to run the transaction again.

**Cost.** Such a block keeps its backend while it waits, as one that has read a row does.
