# A former primary whose log had lost its last second kept the pages of a lost commit

Status: fixed
Cases: `old_log_hides_truncation`, `log_disk_loses_last_second`, `old_log_disk_starts_alone`

**Found by** the tester of [an earlier fix](log-disk-comes-back-old.md), a model. After a switchover to that node, most of 60,000 acknowledged rows were gone.

**Cause.** The disks are stamped every 2 s, and not while the agent is down. A log that comes back with the tables' stamp passes for whole.

**Fixed where the node returns to a primary that serves.** After a failover, the agent reads the last 2 GiB of table files to have changed, and all that changed after the log's last write, before it starts the server.
If a page is from beyond both the fork and the end of the log, every file is compared with the primary's.

**Fixed where it starts first.** The list of those files is stored before the start, and they are read once the log has been replayed. A page from beyond its end is reported in the node's vote.
Another voter then fetches that log and wins. If it cannot, the log counts as one of the minority that may be old. The node follows only a history that has its newest page, and is compared otherwise.

If the log was put back with new times on its files, every table file is read.

**Turned down.** Refusing the start. PostgreSQL writes the pages of a new index or a rewritten table without flushing their records first, so an ordinary crash can leave pages ahead of a sound log, and after a power loss three nodes need all three votes.
A server that has started can be asked, so such files are passed over if its catalog does not have them. If it does not answer within 2 s, they count.

**Cost.** A former primary reads those files before it votes, and up to twice more if it returns after a failover. After a power loss, and in a cluster of one or two, that adds to the outage.
A crash during `CLUSTER`, `VACUUM FULL` or `SET TABLESPACE` can cost a comparison in place of a rewind. A vote has one more field, which an earlier release ignores.

**A first try** counted every page. The tester of that fix, a model, showed with `open_truncate_costs_full_comparison` that any open transaction that had made an index then cost a comparison. An index whose first page is empty or from beyond the fork is now passed over.

**Fixed where no page shows it.** A `TRUNCATE` with `synchronous_commit = local` empties the table's file at once, and its catalog's pages stay in the buffers. After a switchover to that node, all 1,000 acknowledged rows were gone.
A crashed primary's sizes are now [compared with a peer's](../crashed-primary.md), and an index that passes for new is fetched if it has pages from beyond the fork.

**Fixed where no other node can replace it**, as in a cluster of one: [it is refused](old-log-wins-alone.md).

**Tests.** `TestACrashedPrimaryIsRewoundIfItsFilesAreNotItsPeers`, `TestPagesShowWhatALogHasLostSinceItsLastStamp`, `TestAFormerPrimaryThatStartsAloneSaysWhatItsLogHasLost`, `TestEveryFileThatMayBeAheadOfALogIsRead`, `TestANewIndexDoesNotPassForLostLog` and `TestAnInterruptedRewriteDoesNotPassForLostLog` in `internal/agent/postgres`.
`TestTablesThatAreAheadOfTheirLogAreNeitherPromotedNorKept` in `internal/cluster`.
