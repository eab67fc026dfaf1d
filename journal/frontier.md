# Serving the frontier

**Decision.** Each proxy has one binary connection to the primary's agent. The agent answers all waiting requests from
one query that began after they arrived, and never from a cache.

## The problem

Every replica read waits for a flush position that was read after the read arrived, so this round trip is in its
latency, and a proxy under load asks back to back. The same answer carries the lease, without which a proxy sends nothing.

| Option | Why not |
|---|---|
| The agent pushes positions on a timer | A pushed position may be older than a commit that was acknowledged before the read came |
| Each proxy queries PostgreSQL | It needs a password and a connection of the budget, twelve queries for one, and cannot know the lease |
| JSON calls, like the rest | The proxy's event loop would need a goroutine and allocations for each |
| **Fixed frames on a connection that the loop owns** | Chosen. Parsing a reply allocates nothing |

## The query

`pg_stat_replication` looks up the standbys' names in a copy of every backend's status, so its cost grows with the
budget. `pg_stat_get_wal_senders()` has the positions but no names; the agent looks a name up once for each new process id.

`BenchmarkFrontier`, on PostgreSQL 18 with two standbys and 400 idle backends. Medians of three runs
on an otherwise idle 32-core AMD EPYC virtual machine.

| | Microseconds |
|---|---|
| The query on `pg_stat_replication` | 823 |
| The query on `pg_stat_get_wal_senders()` | 113 |
| A request and its reply over TLS, one proxy | 300 |
| The same, twelve proxies asking back to back | 645 |

The aim was 100 µs, which the bare query already takes on this machine. A profile has the agent's time mostly in system calls: a read and a write
on each side. Twelve proxies cost a little over twice one, since a request waits for the query under way and then shares the next.

## What it costs the primary

A profile of the agent under one client showed it using 0.6 of a core for 2,000 reads a second, mostly to wake threads. A request that finds no
sample under way now takes its own, which halved the futex calls. A proxy no longer polls for a safe position that cannot move.

Requests overlap, so that no read waits for an answer that was asked for too soon. They were 500 µs apart, and are now a third of
a round trip apart where that is longer. With 12 proxies and 3 ms round trips on four overloaded cores, the agent's writes fell from 5,700-8,700 a second
to 2,100-3,700, and its samples from 740-1,170 to 290-650. Resting 300 µs between samples
([`paced-samples.patch`](../experiments/replica-reads)) halved the samples again. That saved about 0.06 of a core, on a rig too
noisy to show what it cost in latency, so it is not in the product.

## Spacing the requests of reads

A request still cost the primary's host about 210 µs on a busy machine, 130 of them in the agent, and a proxy asked back to back. The agent's profile had 33% in system calls, 21% in Go's scheduler, and 22% in its monitor thread, which each call wakes.

| Option | Verdict |
|---|---|
| Use a position that is up to a millisecond old, and delay each acknowledgement as much | Argued only. It rests on clocks, and a direct connection's commit is not delayed |
| The agent rests between samples | Built earlier. It still reads and answers every request |
| One budget of 1,000 requests a second for the fleet | Argued only. Twelve proxies would each wait 12 ms |
| **Each proxy waits 0.75 ms, and 0.25 ms for each busy proxy** | Chosen. That is 1,000 a second for one, 2,300 for four, 3,200 for twelve, and never 4,000 |
| **Raw system calls on the agent's sockets** | Chosen too. By itself it takes 18% off the agent, as the row for four clients shows |

Waiting gains nothing once every reader waits, so the gap shrinks while fewer than 16 are yet to come. Many proxies with a few eager clients each can therefore pass the bound. Four unused gaps can be saved up, so a light load does not wait.

[`measure.py`](../experiments/frontier-cost): PostgreSQL 18 as 1+2, everything on three cores of a machine at a load of 60. Before, then after; medians of three alternating runs of 2 s. The latencies are mostly queueing for those cores.

| Proxies, clients | Reads a second | A read, ms | Requests a second | The agent, % of a core | Its sessions |
|---|---|---|---|---|---|
| Idle | | | 47, 46 | 10.3, 9.0 | 6.0, 5.7 |
| 1, 4 | 3,979, 4,151 | 1.00, 0.96 | 2,129, 2,198 | 37.3, 30.4 | 22.4, 22.9 |
| 1, 64 | 20,806, 21,125 | 3.08, 3.03 | 1,045, 863 | 22.6, 17.5 | 14.8, 13.8 |
| 1, 64 | 5,000 | 2.28, 2.33 | 1,587, 837 | 29.6, 19.2 | 18.6, 14.7 |
| 4, 128 | 5,000 | 8.11, 7.01 | 1,953, 1,664 | 29.9, 25.4 | 18.9, 18.4 |
| 1, 64, beside 100 writes a second | 4,000 | 3.22, 3.32 | 1,231, 857 | 29.7, 21.5 | 19.9, 17.2 |
| 4, 128, beside those | 4,000 | 3.33, 3.67 | 3,406, 1,855 | 35.6, 26.0 | 23.0, 20.0 |

The idle cost is nearly as it was. Half of it is the runtime's waking for many small timers: the status poll, the watches for DDL and the heartbeats. They set how soon a failure or a change is found, and were left alone.

## One goroutine for all proxies

With 12 proxies a request cost the agent about 220 µs and its session 110. Of the agent's profile, 31% was Go's scheduler and 14% the two sends. Each request woke a goroutine, each shared sample another, and the query's timers a second thread.

| Option | Verdict |
|---|---|
| The proxy's own event loop in the agent | Argued only. It takes only sockets that it has made, and brings the checkpoints along |
| Read the positions from the server's memory | Argued only. The flush position is behind no exported symbol, and the senders' offsets change with the release |
| **One goroutine reads all requests, samples and answers** | Chosen, as `rawio.Desk`. The sockets leave the runtime's poller, which would wake a thread for each packet even with nobody waiting. A busy desk waits on its own thread, as the sample's connection does. An idle one parks on a one-shot `epoll` |
| **It rests 125 µs for each busy proxy beyond two, up to 1 ms** | Chosen with it. Requests that come meanwhile wake nobody |
| Reads' gaps of 0.1 ms a proxy in place of 0.25, and the fleet's of 0.2 in place of 0.4 | Built. It made 7% more requests, and no gain in latency showed at a rate that four cores carry. Not kept |

The replays, void answers and a look at the locks stay with each connection's own goroutine, so they delay nobody else.

[`account.py`](../experiments/frontier-cost), on PostgreSQL 18 and four cores of a machine at a load of 30 to 80. Each pair is two runs, in % of a core, of which idleness is 13 to 19 and 4 to 7.

| Proxies, nodes | Operations a second | The agent before | After | Its sessions before | After |
|---|---|---|---|---|---|
| 12, 1+2 | 2,000, 15% writes | 42.5, 50.9 | 33.5, 33.2 | 22.5, 25.1 | 20.3, 19.1 |
| 12, 1+2 | 2,000 reads | 41.0 | 31.7 | 19.0 | 15.8 |
| 2, 1+2 | 3,000, 30% writes | 41.4, 35.9 | 27.1, 27.2 | 24.2, 18.2 | 15.7, 15.1 |
| 1, 1+2 | 500 reads | 17.6, 17.4 | 19.8, 19.7 | 8.7, 8.8 | 9.8, 9.3 |

Above idleness that saves about 40% of the agent's time. There is no gain, or a small loss, where requests are too far apart for the desk to stay busy. Latencies varied tenfold between runs of one build, so they say nothing.

**What failed.** The first version gave all the requests that had arrived on a connection the answer to the last. The old code was written so too, but TLS handed it one request at a time.
After a failover, the news that the replays were over then came ahead of the answer that showed one to be in time, and it got 40001. `TestEveryKindOfPrimaryFailureEndsInANewEpoch` found that. During the replays each request now has its own answer.

## Rules that turned out to be needed

- **Safe is a running maximum.** When a standby acknowledges and dies, the quorum's position in the view drops.
- **A standby counts once.** After a reconnect it can have two senders, which would pass for two of the quorum.
- **A stall inside a record gets one barrier**, after 1 ms, if the flush position is on a page boundary and no replica
  has replayed it. Otherwise reads would wait for the background writer's next record, up to 15 s away.
- **A barrier has no timeout, and only one runs.** Each one given up would leave a backend waiting for the quorum.
- **Frozen is not idle.** A standby leaves the list after 1 s *behind and unmoving*. Counting from its last progress
  would drop every standby at the first write after a quiet spell.
- **No quorum, no lease.** After the same second, the lease is withheld, so that statements get 57P03 in place of
  hanging in their commits.

These are a pure function of the readings and the time, in `progress.go`, and are tested as a table.

## New epochs

A proxy keeps a second connection to *every* agent and takes the highest epoch that any announces. With one connection
to the primary it would have to time out on a frozen host first. The news takes 54 µs over loopback
(`BenchmarkNewEpoch`, same machine).
