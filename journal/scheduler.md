# One scheduler in place of the pooling heuristics

**Decision.** `internal/pool` decides who gets which backend, and when one is opened or closed, by eight rules. Events go in and decisions come out, and it never sees a session.

## The problem

The rules had been added one for each fault, in fourteen files, on the same struct as the commit. A pool ran a session from inside its loop, and then had to ask whether that session was still there.
Some rules undid others: the guard idled a backend that stealing took, and the report asked for backends that the pace would not open. A shape's cost lived in the analyzer's cache, which a new catalog erased.

Worst, backends moved towards equal *waits*. An overloaded primary always has the longer wait, so its queue closed warm backends and opened cold ones, about six a second in each proxy.

## The rules

| Rule | Replaces | What is new |
|---|---|---|
| Order | Three lanes, a map of places, the seekers' list | One key, the place. Sessions that need an unused backend wait with the replays |
| Hoarding | The guard, the slow lane, the sweep for stuck statements, the referee `jammed` | A request is passed when its turn comes, if its shape has given nothing back for 50 ms |
| Refusal | Shedding; rerouting a replica's queue | The limit is lifted once the queue is half as long, or stands still |
| Choice | Last user, tenant groups, the choice of a replica, rebalancing | One queue for all replicas. Whether a backend has the statement counts |
| Stacks | Gathering by group. The write window is as it was | A stack takes first the reads whose statement its backend has |
| Targets | Usual use, equal waits, the cap on one user | One average for each line, and equal parts where they do not fit |
| Opening | Three limits on logins, room that was "spoken for" | One limit, and the report asks only for what may be opened |
| Moving | Stealing, yielding, sparing, warming | A line must be a whole backend below its target, and the giver one above. A target stops rising at its equal part, so overload moves nothing |

Deferred Parse, the lone reader, diversion and the stop for a lagging log stay in the relay, since they read its protocol state or the frontier.
Backends reserved on the next primary came later, as a ninth rule.

## Options

| Option | What became of it |
|---|---|
| A fair queue over shapes, charged by backend time | Only argued. After an outage it serves a rare shape's newest request before a common shape's oldest, and the longest wait is what matters most. It also needs the guard still |
| Pass any shape that the guard holds back, stuck or not | Only argued. Under a backlog that cuts the commonest shape to an eighth of the share |
| Return all of a turn's decisions at once | Only argued. Whether a stack can take one more is known only once the last has been sent, so the relay asks for each |
| A pool for each node, under the two lines | Built first, in 67d645e. It did no better in the simulation, and had 219 more lines and 29 more fields |
| Measure the replicas' load by busy backends | Only argued. Reads take any idle backend, so that figure is whatever they have. A short read counts for one place in a stack |
| Replicas keep an eighth of the share | Built, and cost 3% of the capacity (below). They keep a sixteenth, and what they have while the primary is swamped |
| Open nothing while the primary is swamped | Not built. Too low a cap is worse than none, and the frontier's round trip is a noisy signal |

## The numbers

In the fleet's simulation, with 12 proxies. The ranges are of three seeds:

| Backends, writes, offered a second | | Before | Replicas keep an eighth | **A sixteenth** |
|---|---|---|---|---|
| 48, 15%, 12,000 | p99, ms | 49-53 | 46-60 | Not run |
| 48, 15%, 14,000 | p99, ms | 60-84 | 69-82 | Not run |
| 200, 15%, 30,000 | Logins a second | 5-13 | 0-2 | Not run |
| 200, 40%, 30,000 | p99, ms | 109-165 | 177-235 | 94-223 |
| 200, 40%, 40,000 | Served a second | 31,600-32,400 | 30,900-31,600 | 31,600-32,100 |

With 200 statements and room for 50 on each backend, 1.3% of reads had to be parsed, against 74% when stacks took them in order. The longest wait went from 7 ms to 9.

`bench/` on a 32-core machine that ran nothing else, with up to four comparisons side by side on eight cores each and 100,000 rows. Median (range) of three alternating runs.
Each commit also has the other changes made up to then.

| A second, unless stated | c9a1cd8 | 67d645e, the first form |
|---|---|---|
| Simple reads | 39,100 (36,800-49,000) | 43,400 (41,000-50,200) |
| Prepared reads | 48,700 (39,900-53,100) | 52,400 (46,300-57,500) |
| Single writes | 29,800 (23,300-34,300) | 30,800 (30,500-32,500) |
| The mix in a closed loop | 16,700 (16,600-19,100) | 22,300 (19,900-22,400) |
| Longest wait in a crash, beyond the gap in writes, ms | 4 (2-35) | 38 (17-40) |
| `BenchmarkRequest`, prepared read; write, µs | 5.2 (4.6-5.3); 3.1 (3.0-3.2) | 3.8 (3.8-3.9); 3.6 (3.4-3.8) |

The write's loss was partly the rating of eight idle backends, which now stops at one that cannot be bettered. In a later set of four runs it took 3.9 µs (3.6-4.7) against 3.5 (3.1-3.9).

| Against the same load with no settings, or one tenant | c9a1cd8, with tenant groups | 268a8a2 |
|---|---|---|
| 1,000 tenants | 84% (80-87) | 83% (81-86) |
| Zipf tenants, four statements | 84% (83-87) | 83% (83-84) |
| Reads with eight settings | 87% (86-89) | 92% (90-93) |
| Single writes with them | 87% (84-89) | 87% (86-88) |
| Transactions with them | 94% (90-96) | 90% (88-91) |

That later set, of everything up to this entry, had reads within their ranges, and a crash at 193 ms (151-215) against 152 (139-157). Single writes had lost 11%, the mix 15% and transactions 8%.
That is not the scheduler's doing, as far as four runs on a noisier host can show. These have only its commits, put on 92a7051:

| | Without | With |
|---|---|---|
| Single writes a second | 23,100 (21,000-25,300) | 24,700 (20,300-30,000) |
| The mix in a closed loop | 18,000 (16,500-19,800) | 21,000 (16,900-24,000) |
| Transactions with eight settings | 3,510 (3,220-3,690) | 3,640 (3,340-3,790) |
| Longest wait in a crash, ms | 368 (205-380) | 368 (348-400) |

With 1% slow reads in the closed loop, the mix's median wait falls from 30-70 ms to 14-18, and its p99 rises from 115-480 to 330-480. We take that for writers who now queue by themselves, and no longer make reads wait with them.

## What it did not achieve

We had expected far less code. Over the three commits that did it, counted in `relay`, `pool` and `effects`:

| | Change |
|---|---|
| Lines, and of those code | -26, -88 |
| Fields, and of those booleans | +13, -6 |
| Named constants; bare numbers | -12; +7 |
| Lines of pooling that share the relay's state | 2,405 to 1,220 |

Nearly every old rule had a test of an outcome that some client needs, so rules could be merged but few could go. And a boundary has a price: 19 of the fields only carry facts and requests across it.

Three things went wrong on the way. A proxy that had just started held a backlog to a load that it had hardly sampled. A backend stayed counted as slow while its commit waited, so no slow write could follow its like; a test on real servers found it.
And the guard's idle backend was closed for the replicas whenever an ordinary write happened to be first in the queue.

One line for all replicas also means that a lone client with a prepared statement keeps to one of them. A fault test had counted on such a client coming round to a rewound standby, and often waited for it in vain.
It now reads from 16 clients at once, which also makes it likelier to reach a standby that is wrongly trusted.
