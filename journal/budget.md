# One connection budget for the fleet

**Decision.** The primary's agent keeps the budget in memory. A connection moves between proxies in two steps, lower
and then raise, and shares follow each proxy's habit, not its latest peak. Nothing is stored in etcd.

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

## What is not covered

- A deposed primary that is frozen or cut off keeps its dead connections until it is stopped.
- A backend opened in the 35 ms before its proxy froze has not been reported, and stays until the proxy thaws.
- A proxy that was cut off, lost its share, and comes back within 3 s of a failover still claims it. Others then get
  less than they hold until they let go.
