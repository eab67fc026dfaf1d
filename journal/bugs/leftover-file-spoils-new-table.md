# A former primary kept a lost table's files, and a new table got their number

Status: fixed
Cases: `leftover_file_spoils_new_table`, also with `HOW=index`

**How it showed.** A table of three rows was empty after a switchover to the former primary, which had a lost unlogged table's init fork beside it. With a lost index, a read there got XX000.

**Cause.** PostgreSQL makes such files before their records are flushed. The log had not diverged, so the node followed with no rewind.

**Fix.** A crashed primary's files are [compared with a peer's](../crashed-primary.md) before it follows.

**Tests.** `TestACrashedPrimaryIsRewoundIfItsFilesAreNotItsPeers` in `internal/agent/postgres`. `TestACrashedPrimaryGivesOnlyItsLogUntilItsFilesAreCompared` and `TestPromisesHoldWhenCrashesSpoilFiles` in `internal/cluster`.
