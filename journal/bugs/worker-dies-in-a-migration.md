# A worker's death during a migration ends ordinary sessions

Status: fixed

**Found by** 30 kills under sessions that ran DDL and `setval`, and others that used the same tables. Those with a custom setting were ended 42 times, with 08006. Committed DDL always got 08007.

**Cause.** A statement that may have run a new definition is analysed again before its reply, and the next worker lacked the texts. Nor did it tell the fleet of DDL, so it could not acknowledge that.
It did acknowledge a `setval`, and without the announcement a failover could have undone it; that was found by reading.

**Fix.** The checkpoint of such a commit has those texts, up to 256 KiB, and says what is unannounced. The next worker announces, refreshes its catalog, and analyses them before it replies.
It cannot compare with the earlier analysis, so any statement that now sets something or may pin still ends the session. Other commits' checkpoints gain three bits.

**Test.** `TestWorkerDiesAsTheSchemaChanges`. No test covers the announcement of a `setval`.
