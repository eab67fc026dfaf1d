# A direct connection's `synchronous_commit = off` shows a commit that a failover loses

Status: fixed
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

**Tried a fourth time,** to hold only while the primary has a direct connection. The agent looks every 20 ms for a backend that no proxy has claimed within 300 ms, and treats it as an exposure. The patch is `experiments/visible-commits/hold-for-direct.patch`.

| Run with it, on four shared cores at a load of up to 180 | Result |
|---|---|
| The case | Failed. The connection had logged in and committed before the fleet held |
| The case, with a connection that is 2 s old | Passed |
| `test/cost`, whose direct connections only read statistics | Six of its ten kinds failed, each a block. TPC-B took eight requests for the frontier, where it may take none |
| `test/commit`, stopped after 13 of its 51 tests had ended | 12 passed. `TestCutAtEveryMessageWithThePrimaryAlive` got an error that it does not allow, which the load may explain. `TestNoCommitIsShownWhoseWaitWasCutShort`, which had not ended, had given up waiting for the holding to end |

So it is no fix as it stands. To close the gap, each login would have to wait until it is known to be a proxy's or the fleet holds. The gate hears of none unless `log_connections` is on, and a proxy's login looks like any other, since it has the client's role.
Even then one idle monitoring session gives the whole fleet the third attempt's cost. Rights cannot tell it from a writer, since a role with no grant can still write a temporary table or a large object.

**Other forms, only argued.**

| Form | Why not |
|---|---|
| Hold up to the last commit record | No function gives its position, and an unflushed one cannot be read from the log. Each statement would still need an answer from the agent, and on a busy primary some commit is always on its way |
| Have the gate stop the commit | It has no system call to trap: see the cause |
| Refuse the setting | It is open to every role, and the marker needs that. Only a module in the server, or a change to its memory, could refuse it, and the server is a stock one |

The third attempt is still the only one that works. It would fail the same six counts of `test/cost`, for every cluster.

**Closed by [the door](../one-door.md).** The servers refuse such a connection, and a replication login through a proxy commits no write.
