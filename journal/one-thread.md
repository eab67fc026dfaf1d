# A full thread

**Decision.** A proxy with many waiting sessions checks them less often. A client that holds a backend is read ahead of the others. A block's reads stay on the primary while the thread is the fuller of the two.
A full loop's sends go out on a second thread. The aims of a third of the CPU on `orm`, PgBouncer's rate on TPC-B with one core, and twice its point reads are **missed**.

## The problem

Four proxies were full at about 4,500 operations of the `orm` mix a second, where direct connections carry twice that. An overload made each operation dearer, and moving a block's reads to replicas had cost `oltp_read_write` a quarter of its rate.

Two machines were used. *Busy* is four cores of one that other work shared: the proxy had one, and PostgreSQL 18 as 1+2 and the clients had three. The same build's runs there differ by up to a half.
*Quiet* is a virtual machine of 32 cores, whose host withheld 0% to 8%.

## Where the time went

An operation is 4.5 requests, of which the proxy answers some by itself. At 700 a second it made 38 system calls: 10.6 sends, 12.4 reads, 8.7 polls, 4 settings of the timer and 2 others.

| % of a `perf` profile, busy | `orm` at 700, 2,000 sessions | Overloaded, 4,000 | The same, after the first three changes below | TPC-B | Point reads |
|---|---|---|---|---|---|
| Sends | 22 | 13 | 17 | 44 | 40 |
| Reads, polls and the timer | 13 | 5 | 8 | 14 | 6 |
| Checkpoints | 3 | 7 | 9 | 5 | 6 |
| The sweep | 2 | **19** | 3.6 | | |
| Footprints and domains | 8 | 9 | 3 | | |
| Rehearsals, off the thread | 5 | 3 | 4 | | |
| Calls to agents, off the thread | 9 | 5 | 7 | | |
| The collector | 3 | 3.4 | 1.1 | | |
| µs for a request | 230 | | | 53 to 62 | 25 |

The rest is the rules, in which no function has 2%. A build with counters ran 13,700 of Go's statements for a request, which takes 90 to 170 µs in a closed loop. So most of the time is spent waiting for memory.

**The roofline.** With full turns an operation needs about 8 sends and 8 reads, which take the kernel 130 to 200 µs. It costs 550 to 700 now, so the rules could at best give a factor of three or four, and no item of theirs is worth over 3%.
On TPC-B the kernel's 58% is already all that PgBouncer spends, so one core cannot draw level.

## What each change gains

| Change | By itself |
|---|---|
| The sweep looks at 256 sessions for each 10 ms, but at all within a hundredth of their limit. Refusals are sent earlier by as much | 19% of an overloaded proxy to 3.6%. Once a turn passed 10 ms, the sweep had run in every turn |
| A footprint's schemas are kept by search path. Only a domain's name is searched for in a text | 9% to 3%, and two thirds of the collector's work |
| A rehearsal's verdict stands across DDL until one of two a second can repeat it | Not shown: in runs of 15 s most rehearsals are first ones. It bounds what constant DDL costs to a tenth |
| Those three together, busy, in a closed loop | 168 to 132 µs a request with 2,000 sessions, and 164 to 155 with 64, in one run each |
| A block's reads stay on the primary while the thread is over 80% busy, and busier than the primary's cores | Quiet, one proxy core, two runs: `oltp_read_write` from 487 and 575 a second to 855 and 805, and `oltp_read_only` from 683 and 734 to 1,249 and 1,127. The former had `block_reads` on, and the latter also had the next row. The primary pays 1.1 to 2.4 times as much for a block |
| A client that holds a backend is read with the servers | Quiet, `orm` offered at 6,500, 8,000 and 5,500 to four proxies: 3,859, 4,208 and 5,239 a second became 5,053, 5,277 and 4,799, and 3,314, 3,934 and no refusals became none. These runs also had the shared sends that lost below, and the last has no explanation |
| A request in a queue is checkpointed once, and a replica's read that waits for the catalog not at all | The former had one every 250 ms, and the latter about one at each waking. Their time was not measured |

## A second thread

One proxy on the quiet machine, by [`spare-cores.sh`](../experiments/one-thread). Each cell has three runs, which alternated with those above it.

| A second; µs of the proxy | Point reads | TPC-B | `orm`, overloaded, four proxies |
|---|---|---|---|
| One thread | 28,457, 31,706, 30,221; 33 | 2,413, 2,542, 2,328; 406 | |
| [Three helpers share a turn's sends](../experiments/one-thread/shared-sends.patch), and the loop waits for them | 25,259, 29,274, 29,397; 40 | 2,499, 2,706, 2,872; 515 | |
| One thread, later | 29,056, 30,847, 28,608; 34 | 2,394, 2,611, 2,545; 395 | 4,510, 5,674, 5,073 |
| **A courier makes them while the loop runs its next turn** | 34,717, 40,339, 35,794; 40 | 2,787, 3,643, 3,574; 444 | 5,345, 5,819, 5,434 |

**A wrong guess.** Sharing the sends was expected to give 40%, and reads lost by it. Most likely the helpers wake when the sends are nearly over, and a loop that parks for them goes on on another core, with cold caches.
The courier may come late at no cost. The loop makes any send that is left when it next needs that connection, and never parks. A checkpoint still comes before its sends, and the next worker asks the kernel which of them were made.

It costs 12% to 41% more CPU, so it works only while the loop is 80% busy, on three cores or more.

## What gained nothing, or too little

Two proxies ran side by side on one core, with the same load.

| | |
|---|---|
| A profile-guided build | 0% to 6% slower, in five runs of three loads |
| Huge pages for the heap | 5% in one run. Go has no way to ask for them, and they raise the memory in use |
| `GOGC=400` | 1.5% in one run |

## What is left

Four proxies now carry about 5,400 a second when overloaded, with a p99 of seconds. Their threads are then about 80% busy, and 230 of the primary's backends are held, so the thread is no longer the only limit.
Two operations in three find that their backend has had an invalidation, and a replica's read is then woken about twice for nothing while it waits for the refresh. Those refreshes are HTTP calls, at about 0.8 ms each.
