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

## Hazards

Hundreds of clean failovers had said nothing about four kinds of wrong answer that staged cases and real applications then
found in 3599dc4. The checker could have judged most of them. The traffic never did what it takes: its clients looked at every
reply, its locks were on rows whose versions gave a late replay away, and nothing read on the primary while a wait was cut short.

The checks were written from the promises, and run against 3599dc4 before the fixes existed.

### Design

**Sessions of their own.** A share of the ordinary sessions' operations was considered and not built. At the 100 operations a second
that two cores get, a crash would seldom find a given kind of transaction open. A hazard's session keeps no schedule and is nearly
always inside one. The cost is about a dozen backends, so hazards are on by default only with their faults.

**Lock order comes from a sequence.** Comparing the clients' intervals (told it has the lock, sends COMMIT) is not enough: a client
sends its COMMIT into a frozen proxy, so its interval has ended before the other gets in. Instead each holder draws a load id under the lock.
The ids give the order of the runs that committed, and whoever came earlier must have sent its commit before the later one was told that it had
the lock. An `UPDATE` by predicate is one more kind of lock under that rule, so the client need not know which row it hit. No reply shows an
earlier holder, or a replay would diverge and hide the fault.

**Cut waits come in bursts.** Run steadily, one hazard could keep the cluster holding replies, and so protect the others and the ordinary
traffic from being tested (argued, not measured). Each runs for 0.2 s about every 15 s, and the fault starts them 50 ms apart, in a random order, once replication is cut.

**Replica reads come from the proxies' counters,** since `pg_is_in_recovery()` now goes to the primary. Left in the lookup, it would have
moved every read there, and P6 would have passed untested. The fault tests now fail if no read went to a replica.

### Counts

`--faults hazard,freeze-proxy-across-failover --mix busy --think 3ms --sessions 100 --backends 300 --rate 400`, on 1 + 2 nodes: six rounds
(24 failovers) on PostgreSQL 18, and four (12) on the built-in database. The machine was shared, at a load average of 30 to 100 on 32 cores.
The figures are violations; one lost commit counts once for each read that saw it.

| Check | Promise | 3599dc4, PostgreSQL | 3599dc4, built-in | db9f6ca, both |
|---|---|---|---|---|
| An order is acknowledged after a swallowed error | P1 | 32 | 16 | 0 |
| An advisory lock was another's in between | P4 | 3 | 2 | 0 |
| A row lock was | P4 | 2 | 7 | 0 |
| An `UPDATE` by predicate came after another's change | P4 | 0 | 3 | 0 |
| Repeatable read is replayed | P4 | 1 | 0 | 0 |
| `setval` runs twice, and values repeat | P3 | 17 | 15 | 0 |
| A block of ids is issued again | P3 | 2 | 4 | 0 |
| A load's id is | P3 | 24 | 20 | 0 |
| A procedure's commit under a timeout is seen, and lost | P7 | 56 | not run | 0 |
| The same with `synchronous_commit` off | P7 | 67 | not run | 0 |
| The same, turned off by a deferred trigger | P7 | 38 | not run | 0 |
| A plain COMMIT under a timeout of 1 to 3 ms | P2, P7 | **0** | **0** | 0 |
| A cancelled COMMIT or procedure | P2, P7 | **0** | **0** | 0 |
| A session's next read sees less | P6 | 138 | 0 | 0 |

Two rows catch nothing on the old code, so their passing shows little. Each probably needs a signal to land in a very short window, on the one
commit that its session makes after replication is cut. Staged tests must cover those. The built-in database has no backends to pause.

With every fault and every hazard, the new code passed 51 failovers on PostgreSQL 15 under `--production` (183,000 operations). On 18 with 1 + 4 nodes and 50 backends, it passed
43, without the groups `disk`, `etcd` and `replica`. The same run on 15 just before the fixes for locks, sequences and waits had 24 violations by locks (5 of them by predicate), 98 by sequences and `setval`,
12 by procedures and 8 by rereading, and none of any other kind. That and a run of all hazards on plain PostgreSQL are the evidence against false alarms.

**One thing is excused.** A proxy that is frozen or cut off cannot tell the new primary which values its open transactions saw, and neither can one
whose transaction has already ended. With that excuse removed, the four records above of the new code have one transaction whose ids were issued again. It was on the built-in database, behind a frozen proxy, and got 40001.

### Ten seconds

The limit was 10.5 s, and no fault froze all standbys under a live primary. With `freeze-standbys` and a limit of 10 s, 3599dc4 has 133 late
statements in three rounds, up to 10.51 s; the old limit would have shown 3. The first fix left 8 in five rounds, at 10.47 to 10.52 s. All were reads that
waited a second for a frozen replica, and then got a whole new wait for the primary. After the second, five rounds had none.

### The mutants again

At 643c900 on PostgreSQL 18, all seven are caught: `always` by 27 violations of P1, `never` by 1 of P3, `digest` by 11 of P4, `snapshot` by 6 of P4, `fresh` by 28 of P6,
`lease` by 58 of P6 and `safe` by 5 of P7. Three needed more than a new patch.

- `snapshot` passed until a second guard was removed too.
- `fresh` needs the new fault `stall-replay`, since a standby with a delay no longer serves reads.
- `lease` passed, and that was a new blind spot. A session that has read on a replica now waits for the agent's word before it uses the primary, which
  stopped every reader of the stranded proxy whether it had a lease or not. Three sessions of `reread` now read only on the primary.

### Mutants that do not rot

Patches inside the relay stopped applying whenever it changed. Each now replaces one or two lines in a package that the relay calls, and `test/mutants` builds them all.
On PostgreSQL 18, at load averages of 100 to 500, `always` gave 29 violations of P1, `digest` 12 and `snapshot` 11 of P4, `fresh` 6 of P6 and `safe` 5 of P7.
Two depend on luck, and were missed with their old flags. `never` needs a commit that survives without its reply, which five crashes did not give; with `reset-connections` too it gave 1 of P3.
**`lease` is not caught reliably.** It passed twice, gave 9 of P6 once with four rounds, and passed again at 9e28d19 on a quieter machine, so load, our first guess, does not explain it. The cause is not known.

### Production settings

`--production` found a fault of the drill's own: it took a German `FEHLER` for a severity that ends the session, and reported 3 false violations of P2.
The server does not inherit `LOCPATH` from its agent, so the locale must be installed, and cannot be built in the cluster's folder.

## On separate machines, after the hazards' fixes

2a12341 was installed from its package by [the guide](../docs/deploy.md) on six virtual machines of 2 cores: three database hosts (PostgreSQL 18), two proxies that had only
their credential, and one for 58 clients. The machines had no systemd, so a loop ran the units' commands as the units' users; their sandboxing was not tried. The network was
tunnelled and the processors may differ twofold, so the times are rough. Power loss dropped unsynced writes.

The client shares no code with the drill. Four runs had 18 faults and 12 switchovers, 955,000 requests and 269,000 acknowledged transactions. One run, with 33 clients, kept the
cluster in the `async` commit mode. **No promise was broken.** Every acknowledged write was stored once, and no refused one. The counters under `FOR UPDATE` added up, none of 716,000
sequence values was shown twice, and none of 151,000 reads was stale. Every error was a documented one, and all three nodes ended with the same ledger.

| Fault | Times | Longest wait |
|---|---|---|
| The primary loses power, and its host refuses connections | 1 | 1.2 s |
| It loses power in silence, or is paused for 6 s | 2 | 1.7 s |
| It is cut off from everything, or from its standbys | 2 | 1.8 s |
| One way: nobody hears it, its standbys do not, or it does not hear them | 3 | 1.3 to 2.0 s |
| It is cut off with one proxy | 4 | A failover within 1.8 s. That proxy's clients waited out a cut of 6 s, and in longer ones got 57P03 or 08007 after at most 9.8 s |
| One way: neither proxy hears it for 13 s, but its standbys do | 1 | 9.6 s, then 57P03 or 08007. No failover begins |
| Its machine is replaced by an empty one | 1 | 1.9 s. The new node caught up 8 s after its start |
| Its clock goes back a minute, or a standby is paused | 2 | Under 0.5 s. One of the cuts with a proxy came while the clock was behind |
| All three database hosts lose power, for 2 and 11 s | 2 | 5.7 s, and 9.5 s with 57P03 or 08007. The cluster opened about 3 s after the agents started |

A deposed primary took 3 to 11 s to rewind. Switchovers made clients wait up to 2.9 s, since three clients kept transactions open for 2 s each.
The guide's pgbench run lost a second to a silent power loss, with no failure or retry.

A trial before these runs raised 509 false alarms. The client took a row for replayed if its server timestamp was later than the reply, and one host's clock was about 7 ms ahead.
All 507 supposed replays of repeatable read began and ended under one primary, and the two supposed overlaps of locks came from the same inference. The four runs allowed
100 ms for the clocks. While the clock was a minute behind, that one check could not see a replay on its host.

## On separate machines, after the faster promotion

Promotion and rejoining were made faster by removing waits for the disk: agents do not sync their state, the winner renames spare segments, standbys detach during the claim, and a crashed primary is rewound
without recovery or a sync. Only a real power loss can show that one of those was needed. So the same client, with the same limits, ran against two clusters at once: 1 + 2 on PostgreSQL 18 and 1 + 4 on 15.
They shared five virtual machines of 2 or 4 cores, with two more for proxies and one for clients, and pgbench ran beside it. The first of four runs was of a8ddce1, and the others of 9b6e827.

To make the power fail at a chosen point, a script stopped a host's processes when its agent logged a given line, and the power was cut a few seconds later.

| Aimed power loss | Times |
|---|---|
| The winner, 0.3 to 0.4 s after it opened its epoch, with the old primary down or cut off | 4 |
| A standby, 60 ms after it named the winner | 1 |
| An old primary, 0.4 to 0.6 s into its rewind | 2 |
| The same, 20 to 30 ms after the rewind ended, once straight after an interrupted one | 3 |
| The same, 0.5 s after it caught up, with both other nodes of the smaller cluster | 1 |

The other faults were power loss of the primary, of a standby and of every node; partitions, also one way and with a proxy; pauses of 0.5 to 2 s, around the new limit for a frozen host; and 22 faults drawn at random about 4 s apart.
The clusters opened 48 and 45 epochs, 16 and 19 of them for a switchover, and each made 22 rewinds. A node that lost power during or just after a rewind was rewound again, and none needed a full copy.

**No promise was broken** in 1.7 million requests, 398,000 acknowledged transactions and 256,000 reads. The longest wait was 9.56 s, with every node down. After each run, every node of a cluster
gave the same dump, `pg_amcheck --heapallindexed` found nothing on any, and pgbench's balances added up.

The client says PASS only if it has met every kind of event, and did so in the random run. The first run had no outage long enough for 57P03, and the other two have no locks or sequences; it gave those no verdict, and no violation.
Those two aim at the `async` commit mode, which came and went and was on for only some of their faults. These machines never tear a 4 KiB block, and any fsync saves all renames, so a missing sync of a directory would not show.

Once, after all nodes had lost power, the winner warned seven times in 0.3 s that it could not move a sequence in a read-only transaction. The agent retries that, and no value was shown twice.

## After the last fixes

Commit 5af23d3, on one machine, beside the whole test suite. The tester of the load, a model, had added old and empty disks on a whole minority, and cut links, to the independent checker. One who had written some of the fixes ran it.

| Nodes | Faults | Failovers | Acknowledged writes | Result |
|---|---|---|---|---|
| 3 | 47 | 36 | 376,086 | No violation |
| 7 | 40 | 33 | 162,691 | No lost or doubled write and no stale read. Five requests of several transactions took 10.5 to 14.0 s, and two errors were not due: [55000](bugs/error-after-a-commit-says-undone.md) and [40001](bugs/timeout-fails-a-moved-block.md) |

The staged scenarios were left out, so nine checks met no case on three nodes. The probe for the route now judges only reads between faults, which a second model found weaker than before.
A cluster of commit 3599dc4 was upgraded by the changelog's steps on each engine, live and stopped, under 15,529 acknowledged writes. None was lost, and the live upgrades gave no error.

Commit f48a90b was checked likewise, beside other tests, by one who had written some of the fixes. A second tester of the load, a model, had made the probe for the route as strict as at first, and had added more kinds of work.

| Nodes | Faults | Failovers | Acknowledged writes | Result |
|---|---|---|---|---|
| 3, with four scenarios | 79 | 57 | 317,387 | [One cancel was lost](bugs/cancel-lost-in-agent-restart.md) |
| 3, with cuts and old disks | 31 | 26 | 116,688 | No violation. [One session was ended](bugs/plain-session-ended-under-load.md) |
| 7, with cuts and old disks | 42 | 37 | 234,002 | No violation |

The tester of the late fixes, a model, upgraded six clusters of commits 3599dc4 and b491d47 under 40,854 commits. None was lost, doubled or refused.

## Killing workers and keepers

The group `keeper` ends one process of a proxy, with half of the sessions on TLS. A dropped session had been only a figure in the report; under these faults it violates P5.

| Mutant | Caught by |
|---|---|
| `verdict` | 205 violations of P3 in 40 kills |
| `counts` | 6 sessions that hung, in 20 kills |
| `fence` | 15 violations of P3 in 12 kills |

- **The fence needs a staged fault.** A backend has read its commit long before a new worker asks. `kill-worker-with-queued-commits` pauses the backends first.
- **The first `fence` mutant passed.** It had only the new worker skip the fence, but the agent also ends the backends of any proxy that has gone. The patch now removes both.
- **Run these with `--rate 0`.** At a fixed rate that the machine can bear, a worker is mostly idle: the first 18 kills caused only 10 errors.

The first run at full speed found a hang. A block that waited for the verdict on its locks, after a crash of the primary, was checkpointed wrongly, and its client was never answered.

After its fix, with 48 ordinary sessions on five driver modes and a load average of 150 to 500:

| PostgreSQL | Traffic | Kills | Failovers | Dropped | Violations | Longest wait |
|---|---|---|---|---|---|---|
| 18 | `busy --varied`, all hazards | 198 | 23 | 0 | 0 | 3.3 s |
| 15 | `busy --varied`, 24 backends | 201 | 24 | 0 | 0 | 4.2 s |
| 18 | `tides`, mostly in async mode | 110 | 10 | 0 | 0 | 0.8 s |

Two earlier runs of about 230 kills each were stopped by a time limit before their check. They had dropped nobody, and are not counted.

## With the shortcuts, on commit 10bb769e

A tester who wrote none of the product, a model, ran the independent checker on PostgreSQL 18, on eight cores of its own. Its 470 clients work in a closed loop, and kept those cores 85 to 95% busy.
Each run but the first gave every node and proxy a network namespace, and had three zones. Each of those played kills, pauses, partitions, old and empty disks, a lost zone, switchovers, and killed or hung workers and keepers.

The load gained what an ORM sends, with `proxy.block_reads = true`: reads within blocks, sessions that share their statements' names and texts but differ in search path, role, tenant and time zone,
and seven kinds of DDL on the tables that they read. A played bad proxy tripped all five new checks. No counter shows the short path, so its use is inferred from the statements.

| Nodes | Runs | Faults | Failovers | Acknowledged writes | Lost or doubled writes, stale or wrong answers |
|---|---|---|---|---|---|
| 3 | 4 | 115 | 76 | 808,588 | 0 |
| 7 | 3 | 88 | 55 | 368,810 | 0 |

Only one of the seven runs had no violation of any kind. The checker was corrected between them, and the seeds differ.

| Violation | Count | Cause |
|---|---|---|
| 40001 for a block, with no failover | 1 block | **[A bug](bugs/displaced-after-an-error.md), since fixed.** It had seen only errors, under savepoints, and was displaced from a lock's queue and run again. `Displacement.NoteReply` does not hear of errors. A case repeats it |
| 40001 for a lone write at a worker's death, 10 s after a promotion | 12 | **[A bug](bugs/slots-end-sessions-like-an-operator.md), since fixed.** `EndEarlyReaders` had terminated sessions for a failover slot, and `LastTerminates` takes all but the fence's for an operator's |
| 2D000 for a lone `CALL` of a procedure that commits | 1 | **[A bug](bugs/call-beside-a-migration.md), since fixed** |
| 10.05 to 10.09 s, and then the answer | 4 | A majority came back just before their limit, and they then had to run. One takes no lock, so that is a miss of P7 |
| 10.0 to 10.5 s, and then 53300, for a write to a hot row | 4 | Probably a wait for the row's lock, which P7 leaves out, and then the queue. A record does not show that wait |
| 10.1 to 12.1 s for such writes | 15 | The checker's own. In those examined, its block held a table while it waited for a proxy that was cut off, and an `ALTER TABLE` queued behind it |
| 40001 for a lone write at a worker's death | 4 | Documented: the load terminated backends directly, every few seconds. So the check could not test the promise. That work now has its own database |
| 25006 at a commit | 1 | The known `deferred_key_under_a_read_only_savepoint` |
| 57P03 after 1.4 s; 08006 after a `LISTEN`; 08007 in place of 55000 | 1 each | Documented, and the checker did not know. The first is a prepare's error, given once more |
| A stream misses a commit | 111 | The checker's own: it looked for the new database's rows in the stream |

One guess was wrong. Displaced writes seemed to starve behind newer ones, since `triesAgain` holds them while anybody waits for a lock. A case with one such write had it served 0.8 s after its lock was free.

### Regions

Two regions of three nodes, 80 ms apart, had 11 moves, eight of them beside a cut or a kill, and four further cuts: 123,803 acknowledged writes, with none lost or doubled and no wrong answer. One move was given up, as transactions did not finish.
The far proxies could not carry this load, even with pauses six times as long, since each far block keeps hot rows for several round trips. They gave 53300, and in the lighter run 15 of their requests took 10.0 to 10.6 s.
In the heavier one 79 requests took up to 19 s, most of them behind an `ALTER TABLE`. Cancels across the cut link were lost, as is known.

Seven takeovers, four with the old home still writing, had 296,401 acknowledged writes that were held to the promises.

| | |
|---|---|
| Writes lost from before the printed time | 0 |
| That time, before the cut | 68 to 123 ms |
| The first new write, after the command began | 0.3 to 0.6 s |
| The old home's last write, after the link's return | 0.3 to 0.8 s |
| Old sessions that the new home served | 0 |
| Requests that could not commit, and got FATAL 08007 in place of 57P01 | 51 in four takeovers. `leaveCluster` takes any end of a transaction for a commit. [Since fixed](bugs/takeover-doubts-a-rollback.md) |

## On the final code

Commit 53629e25, whose product has not changed since, with the five fixes that the runs above led to. Both sizes used seed 20784 on eight cores.

| Nodes | Faults | Acknowledged writes | Lost, doubled, stale or wrong | Other violations |
|---|---|---|---|---|
| Three | 32 | 193,608 | 0 | 0 |
| Seven, while up to 14 other clusters ran on all cores | 30 | 112,638 | 0 | 803: 479 refusals at 8 to 9 s, 312 waits over 10 s, 7 errors at a worker's death and 5 of 08007 with no cause. The checker itself ran up to 4 s late |
| Seven again, beside a light load | 30 | 134,600 | 0 | 2: writes to hot rows got 57P03 after 10.08 and 10.18 s |

So three nodes pass, and seven do not quite. P7 leaves out a wait for a lock, which those two writes may have had. A record does not show that, so they are not explained.
A second reader found four of the checker's exceptions looser than the manual: those for 55P03, for a prepare's repeated error, for a listener's 08006, and for a write that is sent with Terminate.

Of the 294 stand-alone cases, 285 passed on that commit beside a heavy load. Seven could not run for want of PostgreSQL 19, a build without libxml, pg_repack or postgres.js.
`pool_reset_loads_the_primary` failed, and `lock_holder_ping_answered` gave no verdict. Each passed when it was run once more on quieter cores.

## Under Patroni

A tester, a model, ran [the independent checker](../experiments/checker-patroni/README.md) on commit 18bf6ada with Patroni 3.0.2.

| Run | Server | Faults | With a new epoch | Acknowledged writes | Transactions |
|---|---|---|---|---|---|
| Patroni's basic faults, all workloads | 15 | 22 | 19 | 39,077 | 88,580 |
| Further faults, all workloads but `known` | 18 | 26 | 19 | 24,040 | 67,932 |
| Partitions, in three runs that were each cut short | 18, 15, 15 | 17 | 6 | 45,962 | 130,549 |
| `primary_start_timeout` 300, two synchronous standbys, faults of workers and links | 15 | 34 | 17 | 19,146 | 74,499 |
| Light load, long outages | 15 | 17 | 14 | 36,979 | 106,520 |
| **All** | | **116** | **75** | **165,204** | **468,080** |

No record had a lost or doubled write, a stale read, a commit that was shown and lost, a wrong verdict, a leaked setting, a shared lock or a missed notification.
By hand, nothing committed after an 08007 or 57P03 while the agent was down or frozen for 12 s (12 requests), and no write overtook a lock holder in a quick restart in place (15 tries).

The records did have known bugs, [one wrong answer](bugs/rerun-meets-its-locks-under-patroni.md), and [some waits and stalls](open-leads.md#under-patroni).
Three more bugs were found by hand, and not by the checker: [hints of a lost commit](bugs/patroni-hints-of-a-lost-commit.md), [a leftover file](bugs/patroni-leftover-file.md), and [a sequence that was issued again](bugs/reservation-dropped-after-a-restart.md).
The workload `hoard` did not catch the last, probably since a busy log is flushed too often.
