# Few backends, a warm successor, and overload

**Decision.** Each user and database has a limit on its backends at work on each node, which follows the kernel's run queue there. The successor's backends plan samples
of the primary's statements, and go on serving reads. Early refusal, described below, [was removed](bugs/steady-clients-refused-early.md).

## The problem

A new primary spent over half of its first second on logins, catalog caches and plans, because a queue opened backends whether or not the server could use them.
Under overload a statement waited 5 s to be refused.

## The signal

| Option | Verdict |
|---|---|
| Latency, as the proxy sees it | Argued. Locks, slow clients, commits and the mix all change it |
| The frontier's round trip | Argued. The agent now outranks the backends, so it no longer feels them |
| `pg_stat_activity` | Argued. A backend that has been woken, and waits for a core, still shows `ClientRead` |
| **Each backend's time running and waiting for a core, from `/proc`** | Chosen. Without it, as under an earlier agent, there is no limit |

A limit shrinks by a factor while more than three for each core, and eight more, are runnable. It grows by a step, or doubles in 20 ms on an idle server. Four things were wrong at first:

| Seen | Change |
|---|---|
| In a model with round trips of 8 ms, backends moved in convoys. The server looked crowded, and served half of its capacity | A limit shrinks only while the cores are under 3% idle |
| On a starved machine, crashes cost 0.7 to 1.6 s with limits, and 0.6 s in three of four without | Crowding counts less once the backends get under 40% of the cores. This was not measured again |
| On a crowded server all work looked slow, and slow work is exempt | Times are judged against the crowd, in which slow work counts too |
| With three for each core and no more, every limit sat at its floor, and a closed loop lost a tenth | The eight more. It still loses about as much: see below |

## What each part gains

[The rig](../experiments/few-backends) on an otherwise idle 32-core machine, three clusters side by side. PostgreSQL 18 as 1+2 with two cores a node, 3 proxies, 120 backends, 2,000 sessions, the `app` mix at 1,800 a second.
With the first form, nine crashes each:

| | Longest wait, median (range), ms | Closed loop, a second |
|---|---|---|
| No limit | 1,009 (686-1,957) | 2,176-2,458 |
| Limit | 739 (541-4,793) | 2,039-2,564 |
| **And samples planned on the successor** | **610 (434-1,474)** | 2,021-2,431 |
| That, with named statements kept prepared | 973 (385-1,709) | 1,779-2,326 |
| That, with no reads on the successor | 679 (515-2,141) | 1,935-2,251 |
| That, with 1.7 runnable for each core | 2,686 (792-4,261) | 1,901-2,183 |

The ranges overlap, and the load was near capacity. Named statements showed no gain, and are state that could give a wrong answer, so samples leave none.
A successor without reads showed none either. It cost little here, where the primary binds, but it would halve what 1+2 can read.

With the final limit, against the same commit without limits, samples or early refusal:

| | Without | With |
|---|---|---|
| Longest wait in 15 crashes, ms | 728 (429-1,054) | 503 (428-822) |
| p99 under 100 ms again after, s | 1.0 (0.5-1.75) | 0.75 (0.5-1.5) |
| p99 in the third second after a cold start, ms | 54, 87, 844 | 79, 97, 105 |
| A closed loop of 300, a second | 3,100, 3,282, 3,345 | 2,902, 2,969, 3,173 |
| Its median wait; its longest statement, ms | 68-77; 538-712 | 21-49; 1,131-1,584 |
| 5,500 offered: served a second | 3,385-3,840 | 5,078-5,118 |
| Of those, writes | 387-499 | 458-538 |
| Longest statement, s | 4.5-6.3 | 1.7-1.9 |
| The same with a crash, s | 7.6 | 4.3-6.7 |

The gap in writes was about 0.24 s. **A closed loop loses about 8%,** and its writers wait longer while its readers wait less. We did not find out where that goes.
In the runs with a crash, refusals began late. The likely cause has been changed since, but not measured there again: the cheap statements of the logins made the overload look like a slow spell.

## Overload

A long queue does not prove overload. A burst, an outage, and a slow spell with idle cores each excuse the queue that they leave, until it has grown by half.
Clients that never pause for 100 ms would only ask again, so they keep [the older rule](late-refusals.md). CoDel alone would refuse all four.

Two forms passed the model and failed on real servers. One counted arrivals beyond the best rate, but sessions that are stuck in the queue stop arriving.
The other judged by the first in the queue, which was often the Execute of a statement that had just been prepared, and had kept its place.

## Backends that would not rest

A fleet opened 50 to 160 a second with no fault. The fleet's simulation, in three zones, opened 2 to 11, and 23 to 43 once its clients and hosts stalled for tens of milliseconds.
Shares chased bursts through slack that reserves were in fact using, and a stall of 50 ms took the replicas' backends. With both mended it opens 5 to 26, mostly under 15.
Counting the reserve as demand gained nothing. Holding back logins for bursts slowed every ramp, until it was kept to lines whose load is steady.

## Not achieved

- Over a real network the limit does not bind, since most backends wait for their clients. Stalls still grow the primary's pool to several times its average use, at the reserve's expense.
- Where proxy, clients and servers share their cores, one user's flood of CPU-bound writes takes another's p99 from 3-20 ms to over 250, as it did before. It was not measured on separate cores.
- The independent checker's 350 clients, on three cores with everything else, got 15,000 to 25,000 refusals in 30 s. Without early refusal they got none, and all were served within 10 s. Some of them pause, so they look like an open loop. In one run each, acknowledged writes were 9,686 as built, 14,034 without limits, 10,954 without early refusal, and 11,579 on 9538a46. In one starved run five writes that had been sent just before a hang-up did not take effect, probably by such refusals.
