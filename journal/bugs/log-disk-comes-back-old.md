# A former primary whose log came back old kept the pages of a lost commit

Status: fixed
Cases: `old_log_disk_keeps_lost_pages`, `old_data_disk_with_newer_tablespace`

**Found by** the tester of the operator's tools, a model. The volume with `pg_wal` came back from a snapshot, and the one with the tables did not.
The node followed without a rewind, and after a switchover 43,112 of 60,000 acknowledged rows were gone.

**Cause.** A node is judged by where its log ends, since no page reaches the disk before its record. That holds only for disks of one age.
A primary's control file does not say how far its pages have come, and the stamps showed only a tablespace that was *older* than the rest.

**Fix.** The log's directory and the data directory are stamped too, the log's first. A server with any stamp that is newer than the log's does not start, and is compared file by file with the primary.

**Ways not taken.** Reading every page's position takes as long as a copy, and misses lost commits in `pg_xact` and dropped files.

**Left.** A snapshot of the log that is younger than the last stamp: it was taken in the last 2 s before the crash, or while the agent was down. PostgreSQL leaves nothing else beside the tables that would show it.
The tester of this fix, a model, showed that with `log_disk_loses_last_second`, an expected failure in `test/known`.

**Cost.** One more flush every 2 s. Snapshots of a node's volumes that were not taken at one moment are refused, unless the log's is the latest.

**Test.** `TestAFormerPrimaryWhoseLogComesBackOldIsCopiedAfresh` in `internal/agent/postgres`.
