# A failed checkpoint ended the built-in database, again and again

Status: fixed
Cases: `builtin_checkpoint_crash_loop`

**Found by** the tester of the built-in database, a model. On disks with room for the log but not for a checkpoint there was a failover about every second.

**Cause.** Any error of a checkpoint ended the server, and it was due again after each start.

**Fix.** The failure is logged, and the next try is 10 s later. A checkpoint stops 16 MB short of a full disk, or it would fail the log's next write. The log grows meanwhile.

**Test.** `TestACheckpointThatFailsLeavesTheStoreRunning` in `internal/minidb/store`.
