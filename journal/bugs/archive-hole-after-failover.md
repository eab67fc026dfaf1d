# The archive had a hole after a failover

Status: fixed
Cases: `archive_after_failover`, `archive_skipped_timeline`, K2

**Found by** a review of commit 3599dc4. A restore reported success without the later rows.

**Cause.** A standby marks each segment that it receives as archived, so nobody archived what the lost primary had not. An abandoned epoch left no history file, and a restore stops at the first that is missing.

**Fix.** Every server keeps what the archive lacks, and a new primary [archives that backlog](../archive.md) and the missing history files. While the archive is behind, each standby keeps as much log as the primary. Patroni needed [a fix of its own](archive-hole-under-patroni.md).

**Test.** `TestABackupIsRestoredToTheLastRowAfterAFailover` in `internal/agent`, and `TestSkippedEpochsAreArchivedAlsoWhereAnAbandonedOneHasLeftFiles` in `internal/agent/postgres`.
