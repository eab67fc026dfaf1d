# What the runs at full size found

## The first run

Every test passed, and one proxy was twice as fast as PgBouncer. Then we ran 12 proxies, 1+6 and 40,000 sessions on separate
machines with 2 ms round trips, and **replicas served 0.2% of the reads**. All 400 backends sat on the primary, which was 91%
busy beside standbys at 4%. It completed 38,000 of 60,000 a second and refused others with 53300.

Our first guess was that the shares had been filled on the primary while sessions opened, and never moved. The opposite was
true. A proxy's metrics showed half of its 33 backends *opening* at any moment. There were three loops, each of which made the
primary busier and so fed itself. None shows on loopback with one proxy.

| Cause | Change | Afterwards, single runs |
|---|---|---|
| A replica's backend idles between stacks of reads, and the primary's queue took it at once. The emptied pool then took one back | A backend is spare only after 100 ms, and busy ones move at most every 200 ms | Still 5% of reads on replicas at 30,000 a second, p99 844 ms |
| A read gave up on replicas 10 ms after it arrived. A busy primary takes that long to report positions, so it was sent every read | A replica is late only by a report that was asked for that long after the read arrived | 62%, p99 299 ms |
| The keeper forgot a proxy's demand in 30 ms. Real queues are burstier than its simulation, and each swing of the shares forked backends | A busy proxy's demand fades over a second | 77% at 45,000 a second; about 5 backends opened a second by a proxy, from 25 |

The last row also has huge pages on the servers, which make a fork cheaper, so it does not isolate the change. The agents in
that run and the later ones had the slow fade without its exception for idle proxies. With all three, the first load gave
52,000 a second with 95% of reads on replicas.

Pacing the moves made recovery slow, with waits of 1.9 to 3.3 s after a crash. [Warm pools](warm-pools.md) continues from there.
The relay's simulation now holds each of these changes, with a test that fails when it is undone.

## What limits the primary

We first wrote that it was the CPU. It is not. With 400 direct connections writing 17,000 to 20,000 rows a second, the primary's 8 cores were 67% to 69% busy,
and the standbys under 10%. The time goes in waiting for the quorum. The middle three rows were sampled at the same load through a pooler:

| Sample | Seen |
|---|---|
| The 400 backends | 240 in `SyncRep`, 40 in `WALWrite`, 100 idle while their client was a round trip away, 2 running. So a commit waits about 13 ms for the standbys |
| TCP's round trip to the primary | 5 to 8 ms, against 1 to 3 when idle. The machine's one tunnel thread was 70% busy |
| The six WAL senders | 41% of samples waiting for `SyncRepLock`, which each takes in order to wake backends |
| The standbys' WAL receivers | 85% idle |
| CPU, in cores | Backends 3.5, the tunnel and its helpers 1.3, WAL senders 0.5, the agent 0.15 |

Nothing that an agent could set helped much. Single runs, in this order:

| Change | Writes a second |
|---|---|
| None | 18,593, and 17,208 under `perf` |
| `commit_delay = 1000`, which cut the fsyncs from 1,400 a second to 550 | 18,774 |
| `wal_compression = lz4`, which cut the log from 17 MB a second to 4 (the rows are mostly padding) | 18,976 |
| None | 19,876 |
| `commit_delay = 300` | 19,298 |
| Nearly uniform keys, with twice the full-page images | 17,659 |
| WAL senders at real-time priority; none; real-time again | 20,738; 18,287; 20,256 |

The last looks like 10%, but it is barely outside the others' spread and needs a privilege that the agent lacks. We changed no default.
Through a proxy, the marker raises the log records of a write from 2.2 to 3.3, and the rate is still PgBouncer's.

On the mix, PgBouncer puts every read through that tunnel thread, which was then 99% busy. Holdfast's lead at 400 backends is
therefore the lead of seven machines over one. It would be smaller on a faster network, until the primary's CPU took the thread's place.

## Near saturation we lose to fixed pools

In a closed loop Holdfast is level with PgBouncer or ahead. Within a p99 limit it is behind on writes at 400 backends, and on the mix at 48, where
its closed loop is half as fast again. In the runs that missed the limit, the proxies were opening 10 to 40 backends a second, against 2 to 22 in those that met it.
We suppose that the keeper follows bursts that are over before a moved backend has logged in, and that a slot serves nobody meanwhile.
The peer's pools match a load that never shifts, which is the best case for them. [A simulation later showed](budget.md#near-saturation) that this guess was mostly wrong.

The limit of 100 ms was chosen after one trial at 50 ms, on hosts with up to 30% steal time. There PgBouncer carried 8,600 a second of the mix on 400 backends, and Holdfast
missed the limit at 11,200, the lowest rate tried, with 60 to 73 ms. A limit that close to the unloaded p99 measures the network more than the capacity.

## The hosts drift

The same proxy code gave these 25 minutes apart, as the shared hosts grew busier. The proxies had also moved to other VMs:

| 9dec043, the mix at 45,000 a second | p50 | p99 |
|---|---|---|
| Earlier, one run, 40,000 sessions | 25 ms | 93 ms |
| Later, three runs, 4,000 sessions | 59 to 106 ms | 0.6 to 2.2 s |
| c85cf6e, alternating with those | 73 to 140 ms | 1.6 to 2.2 s |

So we took the second row for drift, and the figures in the manual are from the slower hours. In the quiet one, 60,000 a second gave 58,600 with p99 1.4 s, and a closed loop 66,000.
Three crashes at 9dec043 cost 0.42 to 0.54 s then, against 0.7 to 1.1 s on e7fc14d later. To tell code from drift, we alternated the proxies of 9dec043 and 66fbabd through 11 crashes each
on 2-core VMs: 685 ms (456-1,013) against 753 (526-1,111). That shows no regression, and does not exclude a small one.

A later day showed how far that goes. In its first minutes direct clients wrote 33,600 rows a second, and 80 minutes later 16,600, on the same VMs with almost no steal time
reported. In the fast minutes, in single runs on 4d77ca4 with 4,000 sessions, the mix at 60,000 had a p99 of 55 ms, and its closed loop reached 100,000 against PgBouncer's 40,000. A crash at
60,000 cost 1.1 and 1.2 s, and 2.6 s with 40,000 sessions. No checkpoint had begun in the first of those runs, which is part of the difference. The manual has the slow hour.

That day's disks also filled on all seven nodes at once. They claim 252 GB and hold 32, so the agents kept too much log. Once old segments had been deleted by hand, the cluster opened by itself.

## 400,000 sessions

The first runs were on 9dec043 (the mix at 20,000, 50,000 and 400,000), cefd0ec (50,000 on busier hosts, and reads alone) and 5520da2
(20,000 on busier hosts, and the crash). The sessions themselves were no trouble. What broke, in order:

| Seen | Outcome |
|---|---|
| From 35,000 a second the primary is 85% busy, with up to 800 backends, 120 of them queued for hot rows. Proxies open 300 to 600 backends a second | Open. 1,200 backends are too many for 8 cores: 400 carry more |
| When commits are slow, nearly every replica read is sent too early and runs twice: 99% at 50,000 a second, against 16% at 20,000 | [Fixed](late-refusals.md): 5% |
| Reads alone at 200,000 a second: p50 56 ms, yet some starve for 10 s, with standbys from 60% to 98% busy | [Fixed](late-refusals.md): the longest wait is 0.9 s |
| Far past capacity, refusals came after 10.6 to 11.6 s, which breaks the drill's limit. Proxies were up to 90% busy and the clients' machines 94%, so the delay may be on either side | [Mostly fixed](late-refusals.md). The latest six runs had one statement over the limit |
| A crash onto a 4-core standby at 20,000 a second: logins piled up without bound, and the longest wait was 9.6 s | Fixed; 2.0 s afterwards, but at half the load |
| In that crash `pg_rewind` could not connect, and the agent threw a good data directory away | Fixed: it tries again |

## Faults in our own instruments

- The drill opened its sessions in order, and neighbours share a proxy, so all shards logged in to one proxy at a time. That, and
  [the cost of SETs](session-settings.md), was why 40,000 sessions took 92 s to open. They now take about 15 s on the fleet.
- The fleet comparison guessed that time, and its crash and freeze runs never finished. Shards now say when they are ready.
- Throughput counted only what was due after the warm-up, so an overloaded PgBouncer that completed about 20,000 a second was shown as 2,207.
- Each PgBouncer first had an equal pool although their loads differ threefold, which flattered us.

## Against the baseline

One 8-core VM, 200,000 rows, three alternating 3 s runs of each commit's own `go run ./bench --sides Holdfast`:

| | `baseline` | 66fbabd |
|---|---|---|
| Prepared point reads a second | 61,303 (56,441-72,321) | 78,966 (71,409-97,619) |
| The same with 8 of PostgreSQL's settings differing | 36,504 (34,125-37,696) | 76,930 (67,157-81,666) |
| Single UPDATEs | 10,125 (8,637-11,671) | 9,691 (8,671-9,825) |
| Logins | 4,562 (4,048-5,374) | 5,474 (5,467-6,191) |
| COPY in of 100 rows, a second of proxy CPU | 6,671 (5,657-8,193) | 10,600 (9,115-11,641) |
| The same of 100,000 rows | 53 (49-68) | 113 (107-119) |
| One client, primary only, p50 in µs | 162 (156-190) | 163 (157-182) |
| One client, with replica reads | 407 (398-527) | 294 (271-317) |

The ranges of point reads overlap, and writes have not moved. The settings benchmark itself changed between the two commits.
The baseline was not run on the fleet. e2b18c0, which has the first run's fixes and none of the later ones, was, between two runs of c85cf6e:

| The mix, 4,000 sessions | e2b18c0 | c85cf6e |
|---|---|---|
| At 20,000 a second: p50, p99, reads on replicas | 41 ms, 123 ms, 72% | 20 and 22 ms, 54 and 64 ms, 100% |
| Completed of 60,000 a second | 43,085 | 53,018 and 51,965 |

### After the commit mode

The same method, with `baseline` against 98941f2:

| | `baseline` | 98941f2 |
|---|---|---|
| Prepared point reads a second | 51,768 (42,300-52,468) | 61,390 (38,217-64,706) |
| Single UPDATEs | 8,539 (7,771-8,919) | 38,328 (29,791-42,456) |
| Their peak memory, MB | 49 | 62 |
| Logins | 3,775 (3,668-3,797) | 4,595 (3,849-4,768) |
| COPY in of 100 rows, a second of proxy CPU | 4,653 (4,567-5,336) | 8,331 (6,792-9,591) |
| The same of 100,000 rows | 40 (39-44) | 67 (47-77) |
| One client, primary only, p50 in µs | 199 (175-226) | 233 (185-239) |
| One client, with replica reads | 511 (477-634) | 206 (202-239) |
| The mix within a p99 of 50 ms | 15,170 (14,319-18,913) | 17,899 (15,394-19,452) |

On the fleet, in closed loops, the proxies of release 0.1.0 alternated with those of 99924a8, under the same agents:

| | 0.1.0 | 99924a8 |
|---|---|---|
| Writes on 400 backends | 13,658 (13,522-14,456) | 59,794 (58,383-59,820) |
| The mix on 400 | 54,598 (53,759-55,813) | 57,549 (49,340-60,327) |
| The mix on 48 | 16,215 (15,307-16,316) | 15,594 (14,385-15,899) |

**Point reads paid for it.** In five alternating runs on one VM, simple reads fell from 39,425 (37,424-43,908) on 0.1.0 to 36,841 (33,804-40,831), and extended ones from 34,717
(33,842-39,299) to 32,802 (30,806-35,342). The profile shows no single cause. The rest of the fall from the 2.1x and 2.6x that 0.1.0 had shown is the machine: beside PgBouncer on this one, 0.1.0 has 1.9x and 1.7x.

The manual's rates of writes within 100 ms are from a second search. The first began at 26,200 a second for Holdfast, and found nothing in two of three runs on 400 backends and one of three on 48. The others
gave 31,100, and 28,500 twice, against PgBouncer's 10,900 to 13,000 and up to 5,700. Holdfast's p99 climbs slowly through 100 ms, so the hosts' noise moves that figure by a third.

## A power loss found what two fixes had made together

One change took a held reply's earlier waits off its limit, and another counted the time without a primary as waited. Together they took the outage off twice, but only if the next epoch
was announced late and opened later still. No test had such an outage. When all five nodes lost power under asynchronous commits, all 300 clients got 08007 after 5 s, and a primary opened
at 7 s. That breaks no promise, so the drill passed; we saw it because the longest wait was shorter than the gap between writes. The simulation now has the case.
