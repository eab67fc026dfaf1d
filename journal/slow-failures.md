# Slow nodes, and links that flap

**Decision.** A primary hands over after two slow waits of its own that load does not explain, if the standbys prove that they are quicker. A standby with a slow disk is not promoted.
A proxy asks a silent replica's host for a connection, and leaves it out if none comes. [The manual](../docs/node-failures.md#slow-nodes-and-links) has the rules and today's figures.

## The problem

[The rule for a stall](stalled-primary.md) asks only whether the log moves at all, so a primary whose every flush took a second was kept for ever. The drill had no slow fault.
With the group `slow`, 200 sessions at 300 a second on three noisy cores, the longest waits before these changes were:

| Fault | Three runs, s | Why |
|---|---|---|
| `slow-primary-disk` | 9.7, 10.5, 11.7 | No failover |
| `slow-replication` | 8.4, 11.4, 13.1 | The same, until one wait happens to pass 3 s |
| `crash-beside-slow-disk` | 2.1, 9.3, 12.1 | The slow standby was the successor |
| `hide-replica` | 5.1, 5.2, 5.6 | The primary still listed it, so reads waited until TCP gave up |
| `flap-primary` | 1.7, 3.4, 3.5 | No silence reached 1 s, and TCP backed off |
| `flap-proxy`, its own clients | 4.4, 5.9, 9.6 | TCP backed off |
| `crash-with-slow-disks` | 11.1, 11.7 | 2 and 18 violations of P7 |

Each fault has its own mechanism, so the manual's figures are each one's gain by itself. The exception is `flap-primary`, which has both the handover and the quicker retransmission. Those were not measured apart.

## Telling a fault from load

| Signal | Verdict |
|---|---|
| Commits are slow, as proxies see them | Fires under overload and behind locks |
| A trial `fsync` is slow | A new file waits for ext4's journal, which the WAL's `fdatasync` does not. It is used only to compare standbys |
| The flush position stands still | True of any idle open transaction |
| **It stands still while a process is in a write or a sync of the WAL, twice running** | Chosen. One pause, however long, gives one such wait, and keeps its 3 s |

Replication and the heartbeats are timed by the same type. Our first version left the heartbeats out, since a link that is down must delay replication too. It saw one outage in three:
while the link is down no commit arrives, so often none is waiting. A primary also cannot ask to be replaced while it is cut off, so its heartbeats say how long it has lately been, and the standbys take that off its next silence.

A pause under heavy load is followed by a second slow wait, for its backlog. The simulation handed over for that, so the rate within the last wait counts too.

One expectation changed. `TestNoNeedlessFailover` had two stalls of 2.6 s with 0.1 s of work between them, which is now a slow disk. It has 2.3 s between them.

As a trial of the opposite, the primary was put on a real disk and its standbys in memory. 300 pgbench clients on three cores, a checkpoint every 2 s, a large `CREATE TABLE AS` and a `dd` beside them ran for 50 s with a mean latency of up to 1 s, and no handover.

## P7 around a slow primary

The limit counted an outage from the last commit that went through. Two kinds of time were missed, and each gave statements of 10.0 to 12.8 s:

- A request had been behind slow commits for a second or two before the crash. Counting every request from its start would refuse a long query after a failover of 0.3 s, so only an outage of over 2 s does that, and only for a request that had run for under 5 s.
- lib/pq's first request, which only prepares, had waited on the server. We first suspected the refusals after the opening, and a trace showed that no single request was late. It now passes on all of its time.

With both, six more crashes with slow disks had no violation in 21,000 statements. The promotion itself still takes 9 s there. It waits for about 30 `fsync` calls in a row, of which the winner's 16 are PostgreSQL's own.

On a link that flaps, keepalives get through while one reply backs off to 12.6 s. So the lease's lapses are joined into one outage, and the sockets retransmit without backing off.
PostgreSQL has no setting for that, and the replies are sent from its sockets, so the agent sets it on the postmaster's listeners through `pidfd_getfd`.

## Finding a replica that cannot be reached

| Option | Verdict |
|---|---|
| Silence of its agent | Misses a cut of the SQL port alone, and fires for an agent that restarts |
| A shorter limit on unacknowledged data | Misses a lost reply, and each idle backend finds out for itself |
| A request that the postmaster must answer | A replica that is saturated with long reads would lose them all to the primary |
| **A TCP connection, which the kernel answers** | Chosen. The primary already drops a replica whose server hangs |

Only the last was built. It does not see a TCP relay that accepts connections and passes nothing on.

## A successor on a crowded hypervisor

On separate machines, one VM lost a quarter of its CPU time to steal for minutes, and the others 1 to 7%. It was the successor, and a crash cost 14.7 s against 1.45 s on a good one.
Steal now counts in the choice. How late the agent wakes was the other candidate, but its priority hides a shortage, and mere load would move the successor. The rule is tested only in the simulation.

## What is left

- One pause of the disk or of replication still costs up to 3 s and a failover. So does a slowness whose first wait is that long, as when the standbys get one large message in many slow pieces.
- A disk that is slow for each request and still does 100 a second passes for a busy one.
- A standby that was itself slow or starved in the last 4 s delays a handover until those are over.
- With three nodes, a crash beside a slow standby waits for that one whenever the old primary must be rewound. That took 3 to 10 s on a starved machine.
- The overloaded `TestDrill` under Patroni was not made to fail again. It has the same long outage and drivers, so the two gaps above may have been its cause.

## Reads without a primary were not built

The standbys could prove a read's positions: with answers from all but k-1 of them, the k-th highest flush position bounds every acknowledged commit from above, and what all of a quorum have is safe.
That needs the guards of [the witnesses](witnesses.md) again, and a second frontier, since the tickets of the first also prove the primary's held replies.

They cannot prove the rest of what a replica read rests on. A silent primary may be alive and serving other proxies. Only it knows whether a reload has made a standby's settings differ from its own, and which DDL has been announced.
A prototype that went without gave four stale reads, and took 0.3 s off the longest wait of a freeze.

## A request that had yet to be sent

CI's `crash-with-slow-disks` refused one statement after 10.109 s. It had come 1.2 s before the crash, and the refusal came 8.9 s after the crash: 9.5 s less the 0.6 s of two slow `fsync`s, for which it may have been queued.
So its time on the backend had not been counted. A backend that is lost under a lease gives a deadline from that moment, and the sweep brings it forward once the outage is known. The sweep did that only if the client was *owed a reply to something that had been sent*.
A request can instead be waiting behind the proxy's own messages, as when its statement is described again after a failover, and behind another session's slow commit.

The rule is now that the client waits whenever it has input that has not been answered. `TestARequestThatHadYetToBeSentIsRefusedInTime` fails without it.
The record of that drill was not kept, so it is the arithmetic that ties this gap to that statement. Our first guesses were a third request before the prepare and the execute, and a starved proxy; its log shows it running throughout.
