# Agreeing on who waits for the standbys

**Decision.** The primary's agent turns [asynchronous commits](commit-wait.md) on and off for the whole fleet. The agreement
rests on two permissions that lapse by themselves, and on no proxy's report. The rules are in `internal/commitmode`.

## The problem

No proxy may release an unheld reply while an unreplicated commit is visible. So every proxy must hold before the first such
commit, and until the last is safe, although proxies freeze, lose the agent but not the server, and may be of release 0.1.0, and
although the agent can be restarted under a running server.

## The first plan: ask the proxies

The mode would travel in the view, as shares do. The agent would go on once every proxy had reported that it holds, and off once
each had reported no commit in flight or its backends had been seen gone. We dropped this on paper, for two holes.

- A proxy reports a new backend up to 35 ms after it has begun to use it. One that freezes then leaves a backend that no sweep ends.
  For the budget that is one connection too many. Here it is a lost write.
- A restarted agent does not know of a proxy that is cut off from it. That proxy's open transactions go on, since
  [the lease is checked only when a request begins](lease-at-send.md), and its last commit can wait for a lock for any time.

## Going on: not holding is a lease

A frontier without `Hold` lets the proxy release replies for the length of its lease, and the proxy looks at the clock after each read
from the primary. The agent says `Hold`, waits until the last such lease has run out, and needs no answer. A restarted agent cannot
know how long its predecessor's leases were, so proxies trust one for a second at most.

That costs 300 ms at each switch, where an acknowledgement would take one round trip. It also changes the usual mode a little:
while the primary's agent is away, open transactions now wait for it, as new ones always did.

A 0.1.0 proxy never holds. It gets no lease unless the mode is off, and its asking turns the mode off. One that has vanished may still
have a transaction open, so before going on the agent looks for connections that no holding proxy claims and that are older than the last
lease of such a proxy, or than the agent itself. Looking at *all* unclaimed connections would have protected direct clients too, but only
those already connected, and any monitoring tool would have kept the mode off for good.

## Going off: the server checks the permit

A commit that was sent under a permit can run any time later. So the marker, after it has taken its guard, decides on the server whether to
wait. That needs something which any role in any database can read cheaply, and which the agent can take back.

| The marker looks at | Verdict |
|---|---|
| An advisory lock of the agent's | They are per database |
| A setting that the agent reloads | Nothing says when every backend has read it |
| `pg_xact_status` of a transaction that the agent keeps open | Ends with the agent, which is ideal. But it holds back pruning, on the very rows that are hot |
| A deadline on the server's clock | Free to take back, and wrong if that clock is ever set back |
| **Its own position in the log, against a limit** | Chosen. The marker returns that anyway, and it never goes back |

Only the last was built. The limit is the end of the log plus a window of twice what became safe in the last 100 ms, from 256 KB to 4 MB.
The price is that the rest of the window must be filled with padding at the end. A restarted agent finds a file that says
permits may be out, and fills all 4 MB.

Then it waits for those who hold a guard at that moment, commits a barrier, and drops `Hold`.

## The simulation

It runs the product's `Agreement` and the proxies' `route.Frontier` against a modelled server, with proxies that freeze, lose the agent, die,
run slow clocks or cannot hold, agents that restart with another lease, new epochs, a quorum that stalls, and any step late by up to 3 s. 3,000 schedules had
8.5 million asynchronous commits, 46 million held replies and 22,000 closings. It found no fault in the rules. Each of 13 mutants, one for each rule, shows a client an
unsafe commit within 12 seeds. A fourteenth, which allows nothing for a slow clock, needed 1,109 and is not kept in the test.

## No barriers while it is on

We meant to run overlapping barriers. But a barrier does two things, and the frontier already does the second: it reads how far the quorum has
flushed. So the agent only flushes, with a `synchronous_commit = local` commit on one connection, whenever it has told a proxy of log that is not yet flushed.
No backend waits for the standbys then.

## What limits it

The figures below are from 1+6 and 12 proxies on separate VMs, whose network is a tunnel with one thread, in closed loops of single writes. The hosts drift
by a third, so only those in one table or sentence compare.

The first run on 400 backends gained almost nothing: 17,500 a second, against 16,200 for 0.1.0 and 16,000 for PgBouncer. All the backends were waiting for
their clients, and TCP's round trip to the primary was 30 ms. A count of its packets showed four for each write, which [the proxy has since cut](commit-wait.md), and 140 MB of log a second
to the standbys. Our guess had been the flushes. They and the frontier were a sixth of the packets at 400 backends, but mattered much more at 48:

| Least time between flushes | Between a proxy's requests | Writes a second, two runs |
|---|---|---|
| 1 ms | A third of a round trip, or none after an answer | 8,157 and 6,856 |
| 4 ms | The same | 8,444 and 7,874 |
| 4 ms | 4 ms | 10,626 and 9,713 |
| 8 ms | 8 ms | 10,156 and 11,652 |

A fixed 8 ms would be many times the commit on a fast network. So a proxy asks once a round trip, and the agent flushes twice in the time that a flush takes to become safe,
both within 0.5 and 8 ms. That gave 7,393 and 8,937 against 6,132 and 6,501. With only 96 clients, where latency decides, it gave 2,713 and 4,056 against 2,741 and 3,099.
Reads on replicas are not paced.

Most of the log is whole pages. Single runs on 400 backends gave 15,200 a second plain, and 16,100, 20,600 and 20,000 with `wal_compression` at lz4, pglz and zstd.
PgBouncer gave 11,700 plain and 12,200 with lz4. It is not a default: a server built without lz4 would not start, pglz costs processor time where the network is fast, and our rows are mostly padding.

## Slow the writers before they take their locks

The permit first led the *safe* position, and we were pleased that commits would go back to waiting by themselves when the standbys fell behind. A run of 25 s showed
what that does. Once sending the log was the limit, the lag grew to the window, and each commit that passed it waited 200 ms with its row locked. Cold rows flowed on
and kept the lag there, so hot rows got a few writes a second: 23 statements waited over 10 s, and one for 17.

Now the permit leads the end of the log, so that a commit seldom waits. The proxy keeps new writes in its queue, where the order is fair, while the lag is more than the window, and
stops stacking them at half of it. It stops them for no longer than a commit would have waited, or a bulk load would shut them out. It then lets them run
until an answer that it asked for afterwards. At first any answer could stop them again, and two that came together left no moment in between.

| 400 backends, 4,000 sessions, runs of 15 s in this order | A second | p99 | Longest |
|---|---|---|---|
| Writers wait in the proxy | 23,002 | 355 ms | 1.2 s |
| They wait in their commits | 22,891 | 491 ms | 9.3 s |
| In the proxy | 25,540 | 280 ms | 0.85 s |
| PgBouncer | 11,202 | 451 ms | 0.52 s |

## The policy

Counts alone decide against the mode: a reply inside a transaction keeps its backend for as long as a waiting commit does, and the mix has three
for each single write. Counts cannot decide *for* it, since an idle cluster only gets slower by a round trip. So writers must also queue, or take twice
as long as a barrier, which is what a hot row looks like from a proxy.

Once it is on, the queue is gone and nothing shows whether it is still needed. So it stays while the rate is a tenth above the best that the server
managed by waiting, and otherwise it is tried off again, ever more rarely. Our first rule took every trial without a queue for a success. Slow statements and
distant proxies also look like a hot row, and would have kept the mode on for nothing, so a trial must also halve the wait.

The [brake](replay-brake.md) delays flushes, which slows only those who wait for one. So it turns the mode off.

A switch on takes 0.6 s, in which writes run as they did. A switch off costs the mix a quarter of its speed for 0.4 s. When the traffic
[alternates every 2 s](../experiments/commit-mode), writes are 2.4 to 2.6 times as fast as with the mode always off, and the mix 4% to 9% slower.

## Verdicts

A failover used to leave at most one doubt for each backend, and now leaves one for each held commit. A commit whose backend has answered needs no fence, which
would now end other sessions' work. Doubts without a fence travel in one call. `BenchmarkResolve`, PostgreSQL 18, four shared cores, five rounds, 1.1 MB of log:

| Doubts at once | One call each | Together |
|---|---|---|
| 1 | 24 ms | 27 ms |
| 400 | 76 ms | 56 ms |
| 5,000 | 860 ms | 107 ms |

## Not under Patroni

It stays off there. The rules need a server to restart between two epochs as primary, so that an earlier epoch's permits are void, and under Patroni
a restart of the observer alone is a new epoch. Patroni also restarts a crashed primary in place, which would lose unflushed log and use its positions again, and there is no
brake. Each might be met, but we have proved none.

## What is left

- A direct client of the primary can see unsafe commits while the mode is on.
- A held reply waits for the frontier's round trip before it even knows its position, so a write at rest takes one round trip more than with the server waiting.
  The server could return the position after the commit, for one more statement each time. Not built.
- A trial compares rates, so standbys that suddenly slow down end the mode just when it helps most. It returns only if the server, waiting, still does 50 commits a second.
  With 8 backends and the log delayed by 0.5 s and more, it did not.
- Each epoch began with the server waiting, and took half a second to change. [It now keeps the mode](write-gap.md#the-commit-mode).
- An agent that is replaced by 0.1.0 while the mode is on knows nothing of the permits.
