# A hole in the archive was forgotten, or never noticed

Status: fixed
Cases: `check_forgets_hole_in_archive`, `hole_unreported_with_archive_always`

Found by a reviewer of the code and the tester of the operator's tools, both models.

| How it showed | Cause | Fix |
|---|---|---|
| `holdfast check` stopped reporting a hole at the next restart or failover | Only the primary's agent remembered it | A file in the data directory names it, and the heartbeats copy that. A later base backup of the primary removes it |
| A node with `archive_mode` off was the primary for a while. The archive had a hole, and once the nodes agreed nothing said so | Such a primary moved the mark as if it archived, and its standbys followed | In a cluster that has had an archive, it leaves the mark alone. A standby that archives also ignores the mark of a primary that knows of no archive. So the next primary that archives offers that log, or reports the hole |
| With `archive_mode = always`, hosts that were replaced during an outage left a hole, and nothing said so | A new primary took it that it had archived everything as a standby | It offers, fetches or reports the log from the mark on, as with `on` |

**Cost.** Standbys that archive keep up to `max_slot_wal_keep_size` of log while the primary does not. A cluster that turns archiving off and on again has an error until its next base backup.

**Tests.** `TestAHoleInTheArchiveIsReportedUntilABaseBackup` and `TestTheNextPrimaryMakesUpForOneThatDidNotArchive`.
