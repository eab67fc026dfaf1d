# A former primary whose log had lost its last second kept the pages of a lost commit

Status: open
Cases: `log_disk_loses_last_second`, which passes, and `old_log_disk_starts_alone`

**Found by** the tester of [an earlier fix](log-disk-comes-back-old.md), a model. After a switchover to that node, most of 60,000 acknowledged rows were gone.

**Cause.** The disks are stamped every 2 s, and not while the agent is down. A log that comes back with the tables' stamp passes for whole.

**Fixed where the node returns to a primary that serves.** After a failover, the agent reads the last 2 GiB of table files to have changed, before it starts the server.
If a page is from beyond both the fork and the end of the log, every file is compared with the primary's.

**Cost.** A node that returns after a failover reads that much, and again if it is rewound. A crash during `CLUSTER`, `VACUUM FULL` or `SET TABLESPACE` can cost a comparison in place of a rewind.

**A first try** counted every page. The tester of that fix, a model, showed with `open_truncate_costs_full_comparison` that any open transaction that had made an index then cost a comparison. An index whose first page is empty or from beyond the fork is now passed over.

**Left.** A node that starts while it sees no primary, pages in files that changed earlier than those, a lost truncation with no such page, and a loss that shows only in an old index whose first page it has changed, which passes for a new one.
The check cannot come before every start, as that of the stamps does. PostgreSQL writes the pages of a new index or a rewritten table without flushing their records first, so an ordinary crash can fail it too.
A node that refused to start would give no vote, and after a power loss three nodes need all three. Reading all pages would make every return as slow as a copy.

**Tests.** `TestPagesShowWhatALogHasLostSinceItsLastStamp` and `TestANewIndexDoesNotPassForLostLog` in `internal/agent/postgres`. The second case is an expected failure.
