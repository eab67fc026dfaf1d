# Bounding what a failover must replay

## The problem

A standby acknowledges a commit when it has flushed it, and replays it later, in one process. A primary writes with all
its cores. Nothing kept the two in step, and a failover waits for replay. With writers only somewhat faster than replay,
30 s of load made a failover take 8 to 17 s, past the promised 10 s.

## Choosing a better winner does not help

This was the first idea. The winner must replay all that it holds, of course. But so must each follower: PostgreSQL starts
a new receiver only when it has run out of log. The barrier needs a quorum of followers, so the wait is for a *majority*
to replay, whoever wins. The election already goes ahead with the first majority to finish, and detaching already ends
queries and pauses. In 1+2 the slower standby decides. What remains is to slow the writers.

## How

| Brake | Verdict |
|---|---|
| `synchronous_commit = remote_apply` while behind | Exact, but a paused standby stops every commit, and `ANY 1` bounds only the faster of two |
| Stop a standby's receiver by signal, part of the time | Bounds even one huge statement. It stays stopped if the agent dies, and may be stopped holding a spinlock |
| Proxies hold writes back | New state on the hot path, and in every proxy |
| Withhold the lease | Stops reads too |
| **`commit_delay` on the primary** | Stock, set by a reload, gone at any restart, and at most 100 ms, so it can slow but never stop. Chosen |

Only the last was built. Twice a second the primary works out how long each standby would need at its present pace. While
one that a failover would wait for needs over a second, and is not gaining by a quarter, the delay doubles from 1 ms. It
holds while that standby gains, and then fades. We count time and not bytes, since we saw replay run at anything from 6 to 75 MB/s.

[`experiments/replay-brake`](../experiments/replay-brake): 1+2, 32 writers in a closed loop for 30 s, replay sharing its core with busy loops.

| Busy loops | | Transactions a second | Backlog | Failover |
|---|---|---|---|---|
| 10, four runs | No brake | 3,223 to 3,583 | 61 to 141 MB | 8.2 to 17.2 s |
| | Brake | 3,191 to 3,387 | 4 to 9 MB | 0.61 to 1.31 s |
| 10, for 90 s | Brake | 3,312 | 1 MB | 0.39 s |
| 30 | No brake | 3,385 | 676 MB | 110 s |
| | Brake | 826 | 2 MB | 1.15 s |

These are of the first version, which differed only in which standbys count. The last row is the price: writers get what replay can take, and no more.

A wrong guess on the way. The failovers all came to about 110 ms a megabyte, our segments are 1 MB, and
`wal_retrieve_retry_interval` is 100 ms, so a detached standby seemed to sleep after each segment. With no busy loops, 64 MB
took 0.87 s. It was a coincidence.

## When not to brake

- **Replay that does not move at all**, or that has `recovery_min_apply_delay`. No delay of commits would cure it.
- **A minority.** In 1+6 two slow standbys change nothing.
- **A standby that has just come back.** The first version braked for it. With a cold cache it would have held the whole
  cluster to its pace, so that its return cost more than its absence. It now counts once it has been abreast.

## What is left

The delay is paid at commit, so one statement that logs gigabytes is not slowed. And 400 backends still commit some
thousands of times a second at the full delay. `holdfast status` warns at a backlog of 256 MB. The built-in database has no brake.
