# One connection budget for the fleet

*The rules inside a proxy have given way to [the scheduler's targets](scheduler.md). The keeper is as described.*

**Decision.** The primary's agent keeps the budget in memory. A connection moves between proxies in two steps, lower
and then raise, and shares follow each proxy's habit, not its latest peak. When the habits do not fit, they follow average use.
Inside a proxy, a backend that is in use moves only to a queue that stands. Nothing is stored in etcd.

## The problem

400 connections split evenly give each of 12 proxies 33. With Zipf load and 310 connections busy, the busiest proxy
wants 100. Yet the sum must never pass 400, while proxies join, freeze and die, and while the keeper itself dies with
the primary.

## Never above the number

The keeper holds a *bound* for each proxy: the most it may hold. A raise lifts the bound at once. A cut lowers it only
when the proxy has quoted that grant and reported what it holds. Only budget less bounds is ever handed out.

The first interface had a hole. The proxy's event loop hears of a grant later than its network goroutine does, so a
report could say "grant received, holding 10" from a reading taken before the loop opened 40 more under the old share.
Comparing share values does not close it (10, 50, 10 looks unchanged). So each view is numbered, and the loop quotes
the number. A proxy that does not quote it is never counted as having let go, which is safe and was visible at once:
before the proxy did, a thawed proxy's share stayed at zero.

## Across a failover

| Option | Why not |
|---|---|
| A roster of proxies in etcd | A new proxy would get no share while etcd has no quorum |
| Take all shares back and deal again | Every proxy would close its replica connections and then wait for a grant, on the failover path |
| **Proxies bring their shares along** | Chosen |

A new keeper regards the whole budget as possibly held. Each proxy claims its last share as it learns of the epoch,
and what nobody has claimed in 3.25 s is free. By then a proxy without a keeper has given its share up (2.5 s), and
every agent has ended the backends that a silent proxy reported on its node (3 s). In the simulation a failover moves
no connection.

Two details came from thinking through SIGSTOP. A thawed proxy finds old heartbeats in its socket, so a share's lease
runs from the proxy's own clock reading that the keeper echoes, not from the arrival. And the loop may run before the
timer that notices the lapse, so the agent also closes a lost proxy's frontier connection, and the proxy opens no
backend without a frontier lease.

## Following demand

Simulated: 12 proxies, Zipf means, Poisson-like noise redrawn every 2 ms, 400 connections, 10 s. A login is a
connection that was closed at one proxy and opened at another.

| Mean demand | Even split: queued | Latest peak: queued, logins/s | Habit: queued, logins/s |
|---|---|---|---|
| 100 | 1.5% | 0%, 1 | 0%, 1 |
| 310 | 27% | 0.76%, **548** | 0.83%, **6** |
| 380 | 33% | 6.3%, **853** | 7.4%, **5** |
| 2,000 | 80% | 80%, 28 | 80%, 2 |

Following the latest peak was the first design, and it passed every test of safety and speed. Only a test that counted
logins showed it forking 548 backends a second at the very load it was built for. The guess had been that churn is
worst in overload; it is worst just below the limit, where peaks sum to more than the budget and means do not.

Now demand is the lesser of a slow peak (half-life 5 s) and twice a fast one (30 ms). Noise does not move it, a surge
raises it at once, and a proxy that goes quiet gives way within tens of milliseconds. The cost is a tenth of a point
more queueing at 310, and one point at 380. The losers are in `experiments/budget-policies`. Real queues are burstier
than this model, and [a real fleet](fleet.md) showed it: the fast peak now fades over a second while a proxy is busy.

A second fault that the tests found: when one proxy could not let go (frozen, or in long transactions), the others kept
goals that summed to more than was left, and a newcomer got 11 where 20 was fair. A proxy that is over its goal for
50 ms is now left out, and the rest is divided again.

With fewer connections than busy proxies, they take turns of 50 ms. An idle proxy's share can be zero, so that one
proxy can use all of a small budget.

On loopback sockets (`BenchmarkShareMove`, a busy 32-core machine), one proxy of twelve goes from wanting nothing to
a share of 300 in 2.3 ms; the path is two round trips to the agent. The simulation, with 1 ms links, needs under 8 ms.
`TestTheBudgetHoldsInPgStatActivity` counts real backends on all nodes
while proxies join, die, freeze and thaw, and across a failover.

## Near saturation

With 12 proxies on 48 backends, the mix ran at 1.7x PgBouncer in a closed loop but 0.9x within a p99 of 100 ms.
[We supposed](fleet.md#near-saturation-we-lose-to-fixed-pools) that the keeper chased bursts. To see, we put 12 real relays and the real keeper in one
simulation (`internal/relay/fleet_test.go`), with 2 ms round trips, 4 ms commits, 20 ms logins and hosts that stall for 10 ms twice a second.
It reproduces the fleet: a capacity of about 15,500 a second, and the limit reached at 6,000.

**The guess was mostly wrong. Fixed shares made it worse.** Simulated p99 in ms, the range of three seeds, and the fleet's logins a second:

| The mix, a second | 6,000 | 9,000 | 12,000 | 14,000 | Logins |
|---|---|---|---|---|---|
| As it was | 70-333 | 201-333 | 493-705 | 515-954 | 19-68 |
| The same with fixed shares that match the load | 99-480 | 1,282-2,156 | 1,695-2,265 | 1,935-3,456 | 24-188 |
| New rules in the proxy, old keeper | 38-43 | 50-72 | 99-130 | 202-315 | 3-10 |
| **New rules in both** | 35-38 | 42-44 | 47-55 | 89-145 | 0-3 |
| New rules in the proxy, fixed shares | 34 | 37-40 | 47-50 | 73-110 | 0 |

### In the proxy

A share of 4 is three backends on the primary and one on a replica. Whenever that replica was 10 ms late, its reads chose another that had
caught up. A pool with no backend had first call on any, so it took one of the primary's. The writers queued, and 200 ms later took one back.
The keeper had been hiding this, by lending to whichever proxy was in that state. We saw it only once the simulation let one standby lag by itself:
with all six in step, the old code met the limit at 9,000.

| Before | Now |
|---|---|
| Reads took a backend for any replica that had none | Only if no replica has one. Otherwise the primary serves them, and that replica is warmed when there is room |
| Warming took any idle backend of a pool that had over four | It takes one that has idled for 2 s, or another replica's second |
| A wait of 10 ms took a backend from another pool | The queue must have stood for 100 ms. A stalled server makes a long wait, and more backends do not help it |
| A lowered share closed whichever backend was idle, often the one on a replica | The last on the primary or on the replicas is spared for 25 ms |

The cost: a proxy whose only replica stays behind reads from the primary for 2 s, and a pool that needs its neighbour's backends waits 100 ms for the first.

### In the keeper

Near saturation a peak is the chance length of a queue, and at 12,000 a second we saw shares of 2 and 7 where 3 and 4 were due. Now, when the peaks do not fit, the budget is divided by
an average of the connections in use plus a sixth of the queue, and the square root of that for chance swings. Nothing moves until some proxy's
average is above its share. We tried these, each with three seeds. The shift makes the idlest proxy the busiest, at 12,000 a second.

| Half-life, weight of the queue, when to move | p99 at 14,000 | p99 in the third second after a shift | Logins a second, if demand jumps between 8 and 60 every 100 ms |
|---|---|---|---|
| 1 s, 1/8, each second | 127-236 | 301-388 | 21 |
| 1 s, 1/2, each second | 152-271 | 115-181 | |
| 0.25 to 0.3 s, 1/8, each 200 ms | 70-94 | 52-58 | 118 |
| 0.5 s, rising to 1 as the queue stands for 2 s, once outgrown | 99-290 | 78-131 | Under 20 |
| **0.5 s, 1/6, once outgrown** | 80-145 | 48-71 | Under 20 |

The rising weight looked the most principled, and it oscillates: a queue that has stood is long, so its proxy takes far more than it needs, and the others' queues then stand.
The price of a light queue is slowness. A newcomer to a full fleet gets a quarter of an even share at once, and its due within 1.5 s, where it took 0.5 s.
It took 4 s until we counted a queue in full up to an even share.

### Tried and left out

| Idea | Result |
|---|---|
| Serve single writes before transactions | Simulated p99 57-68 ms at 13,000 against 59-62, and 76-86 at 14,000 against 89-145. Too little for another lane, and it could starve transactions |
| Serve transactions first, since they are the tail | 80-131 and 158-237 ms |
| No backend on a replica: reads go to the primary's queue | On the fleet the same closed loop, 12,885 against 13,580 in one run each. A stack of reads costs a round trip of a backend there too |
| The same, with the reads sent behind commits | [The patch](../experiments/budget-policies). On the fleet 14,431 and 14,798 against 12,641 and 13,827. At 11,500 a second, p99 251 and 481 ms against 166 and 1,194 |
| Do without the idle backend that guards against a hot row | There is none below a share of 8, so it is no part of this |

Reads behind commits gain a tenth, where the replicas' quarter of the budget had promised a third: a commit that reads follow is not followed by a write.
To be the default, it would have to move all reads to the primary just when writers queue. That is right if they queue for round trips, and ruinous
if they queue for the primary's CPU, and a proxy cannot tell which.

## What is not covered

- A deposed primary that is frozen or cut off keeps its dead connections until it is stopped.
- A backend opened in the 35 ms before its proxy froze has not been reported, and stays until the proxy thaws.
- A proxy that was cut off, lost its share, and comes back within 3 s of a failover still claims it. Others then get
  less than they hold until they let go.
