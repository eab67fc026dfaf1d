# A direct connection's `synchronous_commit = off` shows a commit that a failover loses

Status: open
Cases: `direct_async_commit_is_shown`

Found by the developers.

**How it shows.** A direct connection turns the setting off and inserts a row. A client of a proxy counts it, and a failover loses it.

**Cause.** PostgreSQL shows such a commit before it is even flushed. It logs no line and makes no system call on the way, so [the gate](../log-gate.md) has nothing to hold, and no setting can forbid it.

**Tried.** [Holding every reply](direct-connections-cut-waits.md), twice. That made all transactions three to five times as long, and stopped them all while one commit waited. For this bug each reply would also have to wait for a flush.
To hold only while a direct connection exists would miss one that logs in and commits within a lease, and any monitoring session would slow the whole fleet. That was only argued.

On PostgreSQL 18 an ordinary role also turned the setting off after `REVOKE ALL ON PARAMETER synchronous_commit FROM PUBLIC`, and despite its own default.

**Reviewed** by a reviewer of the tests, a model. Agreed that no setting or gate can close it, but not that nothing can. Both attempts waited only for what was flushed, and were given up mainly for their cost.

**Tried a third time.** Every frontier said Hold, up to the end of what the primary had inserted in its log, which also has the agent flush that. The patch is `experiments/visible-commits/hold-inserted.patch`. The case passed.

| `pgbench -M prepared`, latency in ms | Without | With |
|---|---|---|
| `-N`, one client | 1.3, 1.9, 2.1 | 4.4, 5.2, 4.6 |
| `-N`, eight | 5.7, 8.0, 5.9 | 12.2, 11.4, 9.8 |
| The default script, eight on four branches | 8.1, 10.7, 10.3 | 16.8, 16.5, 18.3 |
| With the standbys stalled and no commit waiting, an open block's `INSERT` is answered within 1 s | 3 of 3 | 0 of 3 |

Those are three alternating runs of 3 s, on PostgreSQL 18, with the data in memory and three cores of a shared machine at a load of 50 to 105. A real disk would add a flush to every statement.

It was not kept. Every statement of every block waits for a flush and the standbys, with its locks and backend held, so ordinary work loses a third to two thirds of its rate. And no block can take a step while the standbys stall.

**Reviewed again** by a tester, a model that wrote none of it. Not agreed that the third attempt failed. With the patch the case passed 4 runs of 4, so it is a fix that works and was turned down for its cost in speed and availability. The figures were not measured again.
What speaks for leaving it out is that commit e453cbd's promises already exclude this trigger, and that every cluster would pay. Left to try: to hold a reply only up to the last commit record, which would spare a block's own writes the wait.
