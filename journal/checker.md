# The checker

## The problem

Seven promises have to be judged from outside, by something that shares no code with the system, at
60,000 operations a second over several machines. A checker that cannot fail is worse than none, so
the harder problem was to know that it sees what it claims to see.

## The workload is designed to be checkable

**A version chain instead of a counter or a list.** Three shapes were considered for the contended rows.

| Shape | Why not, or why |
|---|---|
| A bare counter | A lost write and a doubled one cancel. A read of a lost commit is hidden as soon as the counter passes that value again. |
| Appending to a list, checked by a general tool such as Elle or Porcupine | Every read returns the whole history of a hot row, so rows grow without bound and the load is not the one to be measured. Not built. |
| `moves + 1, prev_op = last_op, last_op = $id` | Constant size. Each version names its writer and its predecessor, so the surviving history is traced back from the final row by one sort. |

With the chain, every violation names an operation. The history has holes only where an outcome was
unknown, and a read that shows a hole's writer fills it, once.

Inserts go to tables with no unique index on the operation's id. With one, a doubled write would be a
constraint error, and look like a refusal.

**Replays are detected without asking the proxy.** A replayed repeatable-read transaction looks like any
other to its client. Storing `clock_timestamp()` would need the client's and the server's clocks to
agree, which a clock-jump test rules out. Instead each transaction's first statement draws from one
sequence. If A's id is above that of a B which was sent only after A's first reply, A ran again.

**Shards check themselves.** The first plan was to merge every process's record and check the whole.
That needs about 100 bytes an operation moved between machines, and clocks that agree to better than a
replica's lag, which they do not. So each process owns the trucks of one residue. Neighbouring Zipf
ranks are nearly equally hot, so the overall skew barely changes. Only histograms and counts are merged.
The cost: P6 is checked across sessions and proxies, but not across load processes.

**Open loop without a dispatcher.** Each session draws its own Poisson schedule and sleeps until the next
time is due. There is no shared queue to contend on, and no reply can move a later due time. One process
uses about 65 µs of CPU an operation with `GOMAXPROCS=1`, 95 µs with 2 and 145 µs with 32, at 15,000 a
second on loopback. The extra is the scheduler's idle spinning, so load processes should be narrow.

**The keys have a plateau.** With plain Zipf over a million keys the hottest takes about 6% of 60,000
writes a second, and one row cannot commit more than about 500 a second at a 2 ms round trip. The
default, (50 + k)^-1.1, leaves the hottest about 0.3%. `--plateau 1` removes it.

## Partitions are real

A TCP relay between each pair of members was the first plan. It would have needed an address table in
every member, and it changes what a failure looks like: a relay accepts a connection that the dead
process would have refused, and refusals are one of the things that the failure detector acts on. Each
member now has a network namespace, and the drill's own namespace routes between them and drops packets.
The cost is that these faults need root.

## Does it see what it claims?

`internal/drill` has a relay that commits one misdeed against a real PostgreSQL: 15 kinds, each of
which must turn its own verdict. That shows the checker works. It does not show that the faults reach
the dangerous moments. For that, seven proxies were built with one safeguard removed
([experiments/mutants](../experiments/mutants)).

| Safeguard removed | First attempt | Now |
|---|---|---|
| Every doubt is "committed" | caught: 76 P1 | |
| Every doubt is "not committed" | caught: 4 P3 in 5 crashes | |
| Replies not compared | caught: 30 P4 | |
| Repeatable read replayed | caught: 10 P4 | |
| Replica freshness | passed, but the mutant was at fault: the proxy tests it in two places | caught: 159 P6 |
| Safe position | **passed** | caught: 19 P7 |
| Lease | **passed** | caught: 25 P6 |

The last two were real blind spots, after some 250 clean failovers had seemed to say otherwise. There
were three causes.

1. Every session mixed reads and writes, so within a few hundred milliseconds of an outage all were
   waiting on a write. Nobody was reading at the only time when a read can be wrong. A quarter of the
   sessions now only read, and some reads ask for the row whose write is still in flight.
2. With the first cause fixed, `strand-minority` and `freeze-primary-agent` still did not catch the lease
   mutant. `strand-unattended-primary` combines them, which leaves the lease as the only defence.
3. Stuck writers held all of the stranded proxy's backends, so its readers queued. The lease mutant
   passed with 100 backends for 150 sessions, and failed with 300. The tests now run both ways.

The drill had faults of its own.

- It excused every session dropped by a frozen proxy, as it must for a dead one. That hid 4 of 28 drops in one run.
- It charged a long outage's backlog to the next fault, which showed as a 12 s wait for a short fault.
  It now lets clients catch up first.
- It took every stall of a busy machine for an outage, and so reported 85% of the transactions that had
  seen a generated id as rescued. With one outage a failover, the same record gives 4%.
- Killing a host spared a tool that its agent was running, which then wrote to a disk being wiped. That
  ended one campaign at 56 failovers. It also killed the postmaster a moment before the backends, which
  no real crash does; all are now stopped first.

## What it found

| Found | Fault that showed it | Cause |
|---|---|---|
| `BEGIN ISOLATION LEVEL REPEATABLE READ` got 25001 | none needed | The settings sent ahead of it had already taken a snapshot. |
| The proxy panicked in about one failover in three | any crash with writes in flight | A commit judged "committed" was delivered through a backend that was gone. |
| A proxy that had been silent for 3 s never served again | `freeze-proxy`, `isolate-proxy` | It did not quote its grant, so the keeper never gave it a new share. |
| P2: 37 sessions dropped, 9 with a write in doubt | `split-with-replica` | The agent had fenced the cut-off proxy's backends. When the network healed, their FATAL 57P01 was passed on to clients. |
| Reads waited 2.1 s after a cut-off, though the new epoch opened at 1.2 s | `mute-primary` | They were queued behind a dial to the old primary, until its timeout. |
| No failover for as long as the primary stayed down, in 2 of 3 new 1 + 6 clusters | `kill-primary-host`, as the first fault | Two etcd members started at the same instant and each waited on the other. etcd ran on three of five while every node looked well. |
| 1 + 6 did not survive every loss of three nodes | `strand-minority`, `lose-tail` | etcd was embedded in five of the seven. In 10 of the 35 triples the data kept its majority and etcd did not. It is now in all seven. |
| A switchover made clients wait 0.24 to 0.47 s, against a target of 0.25 s | `switchover` | The lease was given up only once the old server's processes had exited. Now 0.15 to 0.23 s. |

The stalled etcd appeared only on a quiet machine. Under CPU contention the drill's own set-up probably took long
enough for etcd to finish starting, and 240 failovers of the same kinds showed nothing, though only five
of those were a cluster's first. Fresh starts on the built-in engine brought it back in 1 of 4.

## On separate machines

A 1 + 2 cluster (PostgreSQL 15) and a 1 + 6 cluster (18) shared seven virtual machines of 2 cores, with two
more for proxies and one for clients, on a tunnelled network. The faults were real partitions, one-way
ones included; power loss that drops unsynced writes, on one node, two, and all; paused hosts; and clocks
moved by an hour or a day. Over two runs the clusters went through 24 and 27 changes of epoch. P1 to P6
held throughout, and every node healed.

The first run, at 600 operations a second a cluster, was more than those machines could carry: the median
wait was 1 to 3.5 s. It failed P7, with 144 statements over 10.5 s. Most belonged to the 150 sessions of
a proxy whose host lost power; they waited 15 s for TCP to notice, and no promise covers them. But at
least one did not: a read through a proxy that had been cut off for 5 s was answered after 10.58 s. Its
cause was not found, and the run kept no record of single operations.

The second run, at 150 a second and without the proxy's power loss, had no violation, a 13 s partition
included. Its waits missed the targets: 2.0 to 3.9 s for a lost, frozen or cut-off primary, and 0.6 to
1.9 s for the slower switchovers. The new epoch opened about 1.2 to 1.5 s after the fault was ordered, so the rest
was spent after it. The likely cause is up to 400 backends logging in at once, with TLS, to two new
primaries on one 2-core host. That was not confirmed.

## Other misses

One limit was missed and not fixed: with the machine at a load average of 125 on 32 cores, 2,000 sessions
at 4,000 a second waited 2.42 s across a crash, against a limit of 2 s. The median wait in that run was
already 42 ms. On a quiet machine the longest is about 0.2 s. It also missed, with 3.0 and 3.3 s, when
pinned to two cores of that busy machine. On two idle 2-core virtual machines, at 500 a second, one
passed (0.7 and 1.5 s) and the other did not (7.7 and 2.2 s). The test keeps the limit, and runs by itself.

On those virtual machines the drill's sandbox did not work: its namespaces came up, and no member could
reach another. The cause was an inherited `arp_ignore`; see [rare failures](rare-failures.md).

No drill of the unmodified system showed a lost write, a doubled write or a wrong read.

At 3c083c2, four drills of all faults (PostgreSQL 15 and 18, 1 + 2 and 1 + 6, 50 failovers each, 661,000
operations in all) held P1 to P6, and three held P7. In the fourth (15, 1 + 2, seed 1) one write waited 13.11 s
after `isolate-proxy`, perhaps on a connection in TCP's retransmission backoff; the cause was not confirmed.
Reading the same commit found a lost write that no drill reaches, and psql reproduced it: if the journal
overflowed during a statement that then failed with a syntax error, the bar on replay was lifted, so a failover
dropped the open transaction and its COMMIT was still acknowledged.

a3ec3bd addresses both: every replay now checks for a dropped journal, and a silent server connection is given up
after 5 s, not 15. The psql script now gets 40001 and leaves no row, and reading the recovery code found no other
way to replay an incomplete journal. At 919b449 the same four drills (200 failovers, 703,000 operations) held P1 to
P7, as did 22 rounds of `isolate-proxy` alone (15, 1 + 2, seed 5). So no statement took over the drill's limit of 10.5 s.
The longest wait under that fault was 12.21 s, a figure that includes time queued behind the session's earlier
operations. The miss was rare, so these 28 cuts support the backoff explanation without proving it.
