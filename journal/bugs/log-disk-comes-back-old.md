# A former primary whose log came back old kept the pages of a lost commit

Status: fixed
Cases: `old_log_disk_keeps_lost_pages`, `old_data_disk_with_newer_tablespace`

**Found by** the tester of the operator's tools, a model. The volume with `pg_wal` came back from a snapshot, and the one with the tables did not.
The node followed without a rewind, and after a switchover 43,112 of 60,000 acknowledged rows were gone.

**Cause.** A node is judged by where its log ends, since no page reaches the disk before its record. That holds only for disks of one age.
A primary's control file does not say how far its pages have come, and the stamps showed only a tablespace that was *older* than the rest.

**Fix.** The log's directory and the data directory are stamped too, the log's first. A server with any stamp that is newer than the log's does not start, and is compared file by file with the primary.

**Left.** [A snapshot that is younger than the last stamp](log-disk-loses-last-second.md).

**Cost.** One more flush every 2 s. Snapshots of a node's volumes that were not taken at one moment are refused, unless the log's is the latest.

**Test.** `TestAFormerPrimaryWhoseLogComesBackOldIsCopiedAfresh` in `internal/agent/postgres`.
