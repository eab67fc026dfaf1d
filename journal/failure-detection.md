# Two timers: a short lease and a longer patience

## The problem

Promotion takes about a tenth of a second, so the wait after a failure is mostly the time to be sure of it. Being sure has two
meanings. To *begin*, we need only believe that the primary is gone; a wrong guess costs a needless failover. To *open*, we must know
that it can no longer answer a read; a wrong guess is a stale answer.

The first design had one timer for both. That misses the commonest test of all, which kills the agent and its server together: nobody is
left to give the lease up, so clients wait out the whole timer although both ports refuse connections at once.

## The options

| Option | Verdict |
|---|---|
| Take refused connections as the end of the lease | Unsafe. A backend outlives its postmaster and goes on answering, and a firewall refuses connections to a host that is well |
| One short timer | Needless failovers; see below |
| One long timer | Safe, and slow for a crash of both |
| A short lease, and a long timeout that refused connections cut short | Chosen |

With two timers, a primary that is late for longer than its lease only makes its proxies pause.

Milliseconds from the fault to the opening, median and range of seven ([`experiments/failure-timers`](../experiments/failure-timers)).
The two columns ran side by side on a machine with a load average of 150 to 350 on 32 cores, so they compare with each other and with
nothing else.

| Fault | Lease 300 ms, timeout 1 s | Both 1 s |
|---|---|---|
| The server is killed | 281 (190 to 367) | 268 (192 to 449) |
| The agent and the server are killed | 353 (318 to 466) | 778 (627 to 896) |
| The host is frozen | 1,156 (1,099 to 1,688) | 1,063 (980 to 1,677) |

The 778 flatters the single timer: the agent was restarted by `holdfast up`, found its server gone, and gave the lease up early. The first
row still includes the wait for processes to exit that [we later removed](postgres-promotion.md#seeing-every-process-gone).

## How short may the timeout be?

Four clusters ran side by side for ten minutes at 200 transactions a second, with a load average of 63 to 301 (median 127) on 32 cores.

| `failure_timeout` | Needless failovers | Failed transactions |
|---|---|---|
| 100 ms | 10 | 0 of 119,393 |
| 200 ms | 0 | 0 of 120,621 |
| 400 ms | 0 | 0 of 120,348 |
| 1 s | 0 | 0 of 120,368 |

We expected 200 ms to fail too. Linux runs a process that mostly sleeps promptly even when every core is taken. The default stays at 1 s
all the same, since it meets the 1.5 s that we aim at, and a busy CPU is the mildest cause of silence: one lost TCP segment costs 200 ms,
and a virtual machine that migrates costs more.

## Saturated CPUs, at the default timers

A 1+2 cluster, its proxy and 32 writers in a closed loop shared two cores with busy loops (`saturate.sh` in the same experiment).

| Busy loops | Ran for | Failovers | Longest pause of an agent | Clients |
|---|---|---|---|---|
| 8 | 30 minutes | 0 | Under 0.5 s | 196,521 transactions, no error |
| 8, and other tests on the same cores | 7 minutes | 0 | 0.99 s | Ended by 57P03 |
| 60 | 150 s | 0 | 5.2 s | Could not log in |

So starvation costs service before it costs a failover. We take the cause to be agents that run too seldom to keep a 300 ms
lease alive. The third run's logs fit that; the second's were not kept. Running the agent at a higher priority than its server might
help, and was not tried.

## A shorter default, looked at again

On separate machines a silent host costs more than 1.5 s, and a timeout of 750 ms would save 250 ms and a fifth of the backlog.
The runs above could not judge it: they starve all agents alike, and an agent that has itself paused suspects nobody. So we starved
only the primary, whose agent, server and 64 writers shared one core with busy loops (`starve-primary.sh`). One run each:

| Busy loops | Timeout | Needless failover |
|---|---|---|
| 8 | 750 ms | After 17.5 minutes of 20. Until then its server's longest silence was 435 ms |
| 24 | 750 ms | Within seconds |
| 24 | 1 s | Within seconds |

We did not run 8 loops at 1 s, so the default may fail there too. Either way 750 ms was not shown to be safe, and the default stays.
On the 1+6 fleet, in half an hour of load and failovers with up to 53% steal time, the longest gap between heartbeats was 457 ms at
one standby, and about 215 ms at a majority. Hosts like those could use 750 ms.
[Later](write-gap.md#a-frozen-host) we kept the timeout, and let a host that gives no sign of life at all go sooner.

## Guards against needless failovers

- An agent that finds that it has itself not run for half the timeout starts counting again. Otherwise a pause of the whole machine makes everyone suspect everyone.
- A quorum must agree before an epoch is claimed, so one standby with a bad link changes nothing.
- An error from the primary's server, such as "too many clients", counts as an answer. Only silence does not.

One guard works the other way. A primary that can send but not hear would keep its standbys content with heartbeats while it serves nobody. So
a heartbeat says whether its sender has had a lease lately, and one that has not does not count.
