# From the primary's death to the election

**Decision.** Keep a replication connection open for the vote, keep etcd's lost requests out of the claim, and let a short `failure_timeout` shorten only the wait for a silent host. No rule of safety has changed.

## Where the time went

Detection had taken 181 ms under load, since the agent and the killed postmaster both queued behind dying backends. Both now [have priority](agent-priority.md), and a pending SIGKILL counts as the end. Those two were not timed apart.

We then expected round trips and fsyncs to matter. Traces showed a login instead. Only a replication connection tells which timeline a standby has replayed, and each detach opened one.
Replay had ended after 14 to 38 ms, and the login was done after 26 to 99. Now the connection of the last rehearsal stays open.

Median ms after the fault, of seven, from [`election.py`](../experiments/failure-timers). All nodes shared three busy cores, which makes a crash worse than on separate hosts.

| | Detected | Claimed | First detached | Elected |
|---|---|---|---|---|
| Crash, with the login | 4 | 36 | 79 | 99 |
| Crash, without | 4 | 39 | 38 | 47 |
| Freeze at 300 ms, with | 283 | 287 | 301 | 301 |
| Freeze at 300 ms, without | 283 | 292 | 302 | 307 |

On a quiet machine with a real disk, with two cores a node and the `app` mix at 1,680 a second:

| | Detected | Claimed | Elected | Promoted | Open |
|---|---|---|---|---|---|
| 15 crashes | 10 to 17 | 19 to 37 | 25 to 50 | 50 to 83 | 90 to 152 |
| 9 freezes at 300 ms | 255 to 301 | 258 to 309 | 274 to 351 | 292 to 375 | 341 to 454 |

The timeout counts from the last heartbeat, as the lease does, so the lease is over by then. The 351 had the successor fetch log.

With one or two of the three agents from commit 72a1acf, six crashes and six freezes each ended in a new epoch.

## etcd

These were found by reading. Unit tests have them; no run on separate machines has.

| Case | It cost | Now |
|---|---|---|
| The endpoint that had answered last was on the dead host | 40 ms | A change also goes to the nearest at once |
| etcd's leader died too, and the claim was forwarded to it | 0.6 s, whenever the next was elected | The change is sent again every 0.1 s |
| The leader was in the primary's zone, and the zone failed | An election of 0.25 to 0.5 s | The leadership moves to another zone, if the successor or a standby that the primary chose embeds etcd there |

## Not built

From the code, a crash takes 4.5 round trips and etcd's one fsync to the appointment. The detach, of about 12 ms, runs beside three of them.

| Option | Would gain at 8 ms a round trip | Against it |
|---|---|---|
| A poll carries its sender's ballot | 4 ms | A ballot whose age the receiver cannot tell |
| The old primary claims without a poll, and voters vote when they see the claim | 12 ms | Two new rules, for 1 or 2 ms within a region |
| The record opens before the old lease ends | 16 ms and an fsync, only if agent and server die together | Unsafe beside older agents: they take an open epoch to mean that all earlier leases are over |

## A timeout of 300 ms

About twenty waits were multiples of `failure_timeout`. At 300 ms a log that stood still for 0.9 s, or a server that took 0.3 s over one answer, would have cost a failover.
They now have a unit of at least 1 s, and [an agent's restart has 5 s](bugs/slow-restart-fails-over.md). The simulation runs its schedules at 300 ms too, with such restarts.
The default stays at 1 s, since a host that pauses, as in a live migration, is silent whatever its priorities are.
