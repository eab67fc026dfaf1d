# A restore filled the log's volume, and emptied a copied database if it was interrupted

Status: fixed
Cases: `restore_fills_log_volume`, `resumed_restore_empties_copy`

**Found by** the tester of the operator's tools, a model. An archive larger than the free disk was never restored. After a restart of the agent during a restore,
the cluster opened without the files of a database that had been made with `STRATEGY FILE_COPY`.

**Cause.** The backup was recovered by a single-user server, which has no checkpointer. So every restored segment stayed in `pg_wal`, and a second attempt
began at the backup's checkpoint, over the first attempt's files. It then copied the template's later files.

**Fix.** An ordinary server recovers the backup. It admits nobody, starts no workers, archives nothing, and is stopped once it has recovered or when its agent dies.
A second attempt first gets the check that a standby gets after a crash, and asks for the backup again if replay would copy changed files.

**Left.** PostgreSQL takes an ordinary failure of `restore_command` for the end of the archive, here as on a plain server.

**Cost.** One more start and stop of the server.

**Tests.** `TestARestoreDoesNotKeepTheWholeArchive` and `TestAnInterruptedRestoreNeverCopiesADatabaseFromLaterFiles` in `internal/agent/postgres`.
