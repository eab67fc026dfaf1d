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
