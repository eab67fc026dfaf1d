# A crash in DROP DATABASE passed for a tablespace's old disk

Status: fixed
Cases: none

**Found by** a model, by reading, and since reproduced. The server did not start, which is for good on a single node.

**Cause.** The statement discards the database's pages, makes a checkpoint, and logs the drop only at its end. [The check of pages](tablespace-old-since-last-stamp.md) found those pages missing, with no drop to explain it.

**Fix.** The check leaves out a database whose row the log has marked invalid. It does the same for the original of a move, which is also removed before that is logged. That second part has no test.

**Left.** A crash could also lose the abort record of a transaction that had created a table there. It takes a checkpoint, the abort and the crash before the next stamp, and was not staged.

**Test.** `TestACrashInDropDatabaseDoesNotPassForAnOldDisk`.
