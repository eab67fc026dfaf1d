# Under Patroni, a rewound standby kept the hints of a lost commit

Status: fixed, but for a short time after a checkpoint
Cases: `patroni_rewound_standby_keeps_lost_commit`; open: `patroni_unseen_checkpoint_keeps_lost_commit`

**Found by** a tester, a model. A DELETE of 1,000 rows was lost in a failover, and yet the rows were gone once the other standby was promoted.

**Cause.** That of [the same bug without Patroni](hints-of-a-lost-commit.md), whose fix is in Holdfast's own rewind. Patroni runs the stock `pg_rewind`.

The harm needs a page that was last changed before the last common checkpoint began, by a transaction that committed after it had ended. The page must also be dirty on the standby when it is read.
`pg_rewind` requires checksums or `wal_log_hints`, and with either a standby dirties no page for a hint.

**Options.** Only the last was built.

| Way | Verdict |
|---|---|
| Run no read on a standby that has replayed more than is safe | Under steady writes that is always so, and replay goes on while a read runs |
| Refuse a rewound standby until it is copied anew | The agent cannot keep Patroni from promoting it, and its autovacuum would then remove the rows for everybody |
| After a failover, `VACUUM FREEZE` what the lost transactions wrote | Has no race with the checkpoint, and covers direct readers. But only the old WAL names the tables, and without it every table is due |
| No reads on standbys while such a transaction is open | A long job would put all reads on the primary |
| **No reads on a standby until it has a restartpoint at that checkpoint, and ask it for one** | The pages are then clean, so a hint stays in memory, and the rewind's restart drops it |

**Fix.** `internal/agent/observe/hints.go`. The primary's agent asks the standby's server, so the standby's agent may be older.

**Cost.** For each checkpoint that a writing transaction outlasts, the standbys write their dirty pages at full speed, all at the same time, and the primary takes the reads meanwhile. That was not timed on a large `shared_buffers`.
It was also seen after a switchover, probably since the agent's own barrier outlasted the promotion's checkpoint.

**Left.** The agent looks every 25 ms, and a proxy sends a read before it has the answer to its frontier request. So a read can still come between the checkpoint and the standby's closing. The open case makes that sure by pausing the agent, which widens it to the lease. A direct reader can come until the restartpoint is done.
Closing the standbys before the checkpoint ends would mean during all of it, which is most of the time. The third option is the way to end this.

**Tests.** The case, and `TestAStandbyServesNoReadsWhileItOwesARestartpoint` in `test/patroni`.
