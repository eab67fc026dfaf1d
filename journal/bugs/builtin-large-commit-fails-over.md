# One large transaction made the built-in database fail over

Status: fixed
Cases: `builtin_large_commit_fails_over`, D40

**Found by** the tester of the built-in database, a model. With no fault, a commit of 800 MB had the healthy primary replaced, for a stalled disk or a log that reached nobody.

**Cause.** A transaction is one record, and no position moves until all of it is written, or received.

**Fix.** A large record is synced every 4 MB. A server that has synced or received a part within the last second reports `Stirring`, and is not timed as standing still. A real stall in such a record is noticed a second later. Other commits still wait behind it.

**Test.** `TestALargeRecordShowsProgressBeforeItIsWhole` in `internal/minidb/wal`, and two scenarios of `TestNoNeedlessFailover` in `internal/cluster`.
