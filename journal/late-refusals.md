# Refusals that came late, and reads that starved

*Replicas no longer have queues of their own to even out: [the scheduler](scheduler.md) has one for all of them.*

**Decision.** All the waits of a request share one deadline. A queue that moves steadily and still takes half of `queue_timeout` is cut. Replicas' queues act as one.

## The problem

[The runs with 400,000 sessions](fleet.md#400000-sessions) left three things open. Far past capacity, refusals came after 10.6 to 11.6 s. With reads alone,
some starved for 10 s while the median was 56 ms. And when commits were slow, nearly every read ran twice.

| Cause | Change |
|---|---|
| Each move between queues restarted a request's clock, and the refusal was sent only at the limit | The waits are added up, and the refusal is sent at 95% |
| [The first rule for overload](pile-ups.md#overload) let the first wave time out, and any lapse of the lease switched it off for a whole timeout | The queue is cut, oldest first, to what it serves in a quarter of the timeout. Only a queue that has stood still is spared |
| A read stayed in the queue of a replica that had turned slow | A replica's free backend takes the oldest reads from any replica's queue |
| On a busy server every read looked slow, which ended stacking just when it was needed | A stack's first read is not blamed for the wait, and a read that runs alone is timed from a Sync ahead of it |
| The lag before a read is sent could not pass `replica_wait` | It may grow to the whole wait for a replica |
| A long read that was too early ran to its end, and then again | The first run is cancelled after about 50 ms |
| The log of a busy primary is slow to reach every standby, so reads gave up on all of them and made it busier | `replica_wait` counts from when the quorum has the position |

## What each part is worth

The measurements made with these changes were not kept. These were taken afterwards, with each part switched off in turn
([`switches.patch`](../experiments/read-latency)). All are from the relay's simulation, with one seed, in the scenario that
`internal/relay/overload_test.go` has for that part. They show that a part does its job, and not how often a fleet needs it.

| Scenario | Figure | With | Without |
|---|---|---|---|
| A request is moved between queues every 250 ms, with a timeout of 1 s | Refused after | 957 ms | Still waiting at 1.25 s |
| Ten times the capacity in writes for 6 s, with a timeout of 2 s | Slowest answer; slowest refusal | 1,017 ms; 1,003 ms | 1,930 ms; 1,909 ms, whether or not newcomers are refused |
| | Served | 652 | 652 |
| One of three replicas takes 300 ms to wake, for 2 s | Slowest read; reads served | 347 ms; 17,055 | 1,844 ms; 11,409 |
| Every server takes 100 ms to wake, for 2 s | Reads served | 1,552 | 74 |
| Slow replication, and a primary too busy to take reads | Reads that ran twice | 3% | 49% |
| A read of 1 s is too early | The servers' time | 1.05 s | 2 s |
| The log reaches all standbys every 30 ms | Reads on the primary | 0 of 734 | 649 of 749 |

Cutting the queue serves nobody more. It halves the time in which a client learns its fate. It also does less for transactions than for single writes:
on real servers, with 3,000 sessions of the drill's busy mix on 12 backends, the longest wait stayed at 6.7 to 9.3 s, against 4.9 s for single writes.

## What the first form got wrong

A review and a drill under overload found four faults in it, on real servers. Each now has a test.

| Seen | Cause | Change |
|---|---|---|
| With `queue_timeout` at 1 s, a frozen primary gave 53300 to 19 of 60 clients. Afterwards to none | The wait for a primary counted as time in a queue | It counts only towards the 10 s |
| A write queued for 7 s, lost its primary, and waited 17 s in all | Recovery began a deadline of its own | It takes the earlier waits off. A commit that has queued for long therefore gets 08007 sooner |
| `LISTEN` waited 12 to 26 s | It had no deadline while the shared listener queued | It has the same as any request |
| A read that had been moved from behind another, and then cancelled, kept the primary's only backend | Wasted reads were cancelled only on replicas | They are on any server |

We did not make the limit one for a whole request of several transactions. A long script would then be refused part of the way through for waits that were each short, and that is
08007 where it could have finished.

## The 10 s were still missed

With the standbys frozen, one client with no load got its 08007 after 10.5 s. The primary goes on serving for a second after its commits have stopped, and we counted from its last answer. Nothing had caught it, since the
simulation allowed 25 s and the drill 10.5. With that mended and the simulation at 10 s, 11 of 900 schedules failed, for three more reasons, and the drill found a fourth:

| Time that was not counted | Wait |
|---|---|
| On a server, while the outage had already begun | Over 10.4 s |
| Past a verdict's deadline, which only the call enforced | Over 10.2 s |
| In a login, which had no start | Over 10 s |
| On a replica that had frozen, before the read moved to the primary | 10.5 s |

An outage now counts from when commits last went through, wherever the request was then. A request that arrives behind its own replay counts from its arrival.
