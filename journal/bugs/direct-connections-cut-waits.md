# What is done on a direct connection can be shown, and then lost

Status: fixed
Cases: `direct_cancel_shows_commit`, `direct_alter_system_lost`, D14, `silenced_log_shows_a_commit`, `direct_reader_sees_a_lost_commit`

**Found by** the developers, and since reproduced. A direct connection cancelled a commit's wait for the standbys. A client of a proxy counted the row, and the failover lost it. An `ALTER SYSTEM` that the server had answered was lost too.

**Cause.** No proxy sees these statements, and the server acts before its agent can know.

**Tried, for the first.** The agent said Hold in every frontier, as it does under Patroni, so that each reply of the primary waited until the quorum had all that was flushed. The case passed. It was not kept:

- No open transaction could take a step while one commit waited for the standbys. `TestCommitsThatNoStandbyHasAreNotAcknowledged` requires that, and failed. So did `TestResultIsCutInTheMiddle`, since a held result leaves only by the megabyte, and `TestANoticeAheadOfAWriteTellsOfNoLock`.
- `pgbench -N` took 11 to 25 ms in place of 2.4 to 4.0 with one client, and 21 to 47 in place of 6.2 to 8.2 with eight. Those are four runs of 2 s each, on PostgreSQL 18 and a shared machine at a load of about 150. A calmer one had [doubled it](../cut-waits.md).

Under load no query can tell such a commit from one that waited. To hold only while a direct connection exists misses one that logs in and signals within a lease.
The same gap lets [a statement that sends rows elsewhere](dblink-sends-unsafe-rows.md) pass on such a commit.

**Tried again.** Replies are always held, but once the standbys have stalled for 50 ms the agent searches the log that they lack for commits that the primary already shows. If there is none, replies go out.
A held result leaves in pieces of 64 KiB. The patch is `experiments/visible-commits/always-hold.patch`.

- The case passed, and so did the first two of those tests. The third showed [a bug of its own](locks-shown-by-the-wrong-output.md).
- Four tests of `internal/control` failed, since they require that holding ends with the `async` mode or an exposure. A flag of its own in the frontier would be needed, which older proxies would not know.
- `test/commit` had not finished after 1,000 s, at a load of 400, where it takes 600 s at a load of 130. The tests of faults were not run.
- It still misses a direct connection's own `synchronous_commit = off`, whose commit is shown before it is flushed.

| `pgbench -M prepared`, latency in ms | Without | With |
|---|---|---|
| `-N`, one client | 2.1, 3.4, 2.2 | 7.7, 16.1, 12.8 |
| `-N`, eight | 6.8, 9.5, 11.8 | 13.4, 21.0, 46.1 |
| The default script, eight on four branches | 12.4, 15.8, 14.2 | 43.7, 77.8, 55.8 |

Those are three alternating runs of 3 s, on PostgreSQL 18 and a shared machine at a load of 130 to 160. So a fix is possible for a cancel. It was not kept, since every transaction would hold its locks and its backend several times as long, and it was not shown that a loaded cluster then still rides through a failover.

**The second** has [an entry of its own](direct-alter-system-lost.md).

**Fix, for the first.** The server logs a warning before it shows the commit, and [a gate on its log](../log-gate.md) holds the backend there until the quorum has it. A direct connection's own `synchronous_commit = off` stays outside the promises.

**Also left.** A superuser who silences the log keeps that warning from the gate.

**Left.** A direct reader sees a commit before it is safe while [the mode](../../docs/commit-mode.md#limits) is `async`.

**Test.** `TestACommitWhoseWaitIsCutStaysHiddenUntilTheQuorumHasIt` and `TestTheGateIsWokenOrTakesItsServerDown` in `internal/agent/postgres`.

**Closed by [the door](../one-door.md).** What is left above now takes the host's superuser or a line in `agent.hba`, which are outside the promises.
