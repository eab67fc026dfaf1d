# A restore from the files of `pg_receivewal` ends at a skipped epoch

Status: fixed
Cases: `streamed_archive_ends_at_a_skipped_epoch`

**Found by** the tester of the operator's tools, a model.

**How it showed.** `pg_receivewal` followed the primary through a restart of all agents, which skipped an epoch. It stored every segment. A restore of an earlier backup succeeded, and lacked all commits since that restart.

**Cause.** A restore looks for the latest timeline only up to the first history file that is missing. The agent makes a placeholder for an epoch that never opened, and gives it to `archive_command`.
`pg_receivewal` fetches only the history files of the timelines that it streams. The manual describes only `archive_command` and `archive_library`, which are not affected.

Nothing is lost while the files are kept: the restore is whole once the primary's `pg_wal/*.history` are among them.

**Fix.** [`agent.history_command`, or no such stream](../streamed-archive.md).
