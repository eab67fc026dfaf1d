# Getting back to speed after a promotion

*The pace of logins and the cap on growth are now two of [the scheduler's rules](scheduler.md), and "usual use" is its target.*

**Decision.** Keep the standbys' idle backends across the epoch, and open as few new ones as will do, a few at a time.

## The problem

On separate machines, with 12 proxies, 400 backends and the mix at 20,000 a second, writes resumed 0.2 to 0.4 s after a crash,
yet the longest wait was 1.9 to 2.8 s, and 3.6 s for a frozen host. Reading the code gave four suspects.

- Every backend was closed at a new epoch, the replicas' too.
- Each pool then opened 32 at once: up to 384 forks, logins and cold caches on the one server that had a backlog to work off.
- Standbys are listed up to about 100 ms after the epoch opens, so the whole backlog of reads was queued on the primary, and stayed there.
- Requests that came while the dead primary's lease still ran waited in a pool. At the new epoch they joined the gate *behind*
  everyone who came later. The oldest were served last.

## What each part is worth

Loopback on a large machine shows no tail at all. A scale model does: 1+2 with one core a node, 2 ms round trips, 3 proxies, 100
backends, 1,200 a second ([`experiments/warm-pools`](../experiments/warm-pools)). The host is frozen, which costs about 1.25 s before any
write can resume. Median (range) of three alternating runs, on a machine that was busy with other work:

| | Longest wait, ms |
|---|---|
| As it was | 2,095 (1,922-2,720) |
| **All the parts** | **1,532 (1,412-1,598)** |
| Without paced logins | 2,706 (2,547-3,119) |
| Without kept backends | 1,644 (1,632-1,668) |
| Without logins that start as soon as the epoch is known | 1,671 (1,603-1,673) |
| Without oldest first | 1,572 (1,523-1,750) |
| Without the cap on growth | 1,587 (1,488-1,746) |

The last two are within the noise here. Oldest first is kept because it costs one sort, and the cap for what the real fleet showed.
Moving queued reads to a replica that catches up was not left out by itself; in the simulation the primary serves all 400 of a backlog without it, and under half with it.

**Our wrong guess was that logins should come sooner and wider.** We had planned to announce the winner and fill its pool during
the promotion. But 32 early logins a pool were worse than the old code: they took the CPU from the agent, and the first frontier
answer came after 213 to 397 ms in place of 61 to 97. With crashes, two runs each, a fixed 4 logins a pool gave 812 and 884 ms, and 1 gave 527 and 609.
So the announcement was never built. One login at a time would be too slow for a distant, idle server, so a pool allows one
more for each that returns within twice its best time, and halves that after each that does not.

## On the real fleet

1+6, 12 proxies, 4,000 sessions with 256 settings each.

| | Crash | Frozen host | What the new primary did |
|---|---|---|---|
| Before | 1.9 s, 2.8 s | 3.6 s | |
| Kept backends, oldest first, reads moved, 4 logins a pool | 0.79 s, 1.08 s | 2.35 s | 85-94% busy, and grew to 340 backends where about 50 are usually active. 3,200-4,800 writes a second until the logins stopped, then 6,500 |
| Adaptive pace, and growth capped at twice the usual use | 0.54 s, 0.42 s, 0.49 s | 2.26 s, 1.95 s | After the freeze 60-70% busy, with its 117-154 backends all in use: the cap looked too hard |
| The cap grows by its first value every 0.75 s (noisier hosts) | 0.88 s | 2.40 s, 2.01 s | 80% busy and 6,000 writes a second after 0.8 s, and the backlog gone no sooner |

So a crash is at about the 0.5 s that we want, and a frozen host misses 1.5 s by the primary's capacity. A frozen host leaves 3,300 writes behind, and a primary that can do 7,000 a second
while 3,000 arrive needs 0.8 s for them. A session that had several requests due sends them one by one, and each joins the back of the
queue. [A later entry](failover-wait.md) deals with that, and builds the announcement after all.

## Why a kept backend is safe

A new login to a standby is trusted because the primary lists that node, and one to the primary because the server says that it is
no standby while the epoch stands. A kept connection is used only after the same two facts, and only if the node's address is unchanged.

| The node | Its kept connections |
|---|---|
| Won | Get a Sync. PostgreSQL answers with `in_hot_standby = off`, and any other answer closes them. `transaction_read_only` is worked out for each transaction, and `synchronous_commit` was set at login |
| Follows | Get nothing until it is listed in the new epoch, and are closed after a second if it is not |
| Is ahead of the fork | Are closed unused. It is not listed until it has been rewound |
| Was rewound, cloned or restarted | Are dead. The agent sees every process of a server gone before it starts another |
| Was the primary | Are closed, as before |

Detaching ends only backends that are in a transaction, and one that is busy at the new epoch is closed anyway. Kept backends never
stop counting against the share. The new keeper takes each proxy's claim for its habit: it used to go by the demand during the outage, which
is none, and in its simulation moved 100 connections of 400 for nothing.

The test of a standby that is ahead found a fault in the agent. Having missed the election, that standby streamed from the old
primary's address once it had been rewound, reached the end of its timeline, and kept an idle WAL receiver for ever. It never counted as detached. The agent now ends such a receiver.

## Queues under saturation

The fleet runs also showed queues getting less than their due, and logins that helped nobody. Each has a test in the simulation.

| Seen | Cause | Change | Afterwards, one run |
|---|---|---|---|
| The mix on 48 backends: 12,500 a second, p99 2.5 s, with 27 on replicas whose reads never queued | A replica's only backend was never taken | The floor applies to all replicas together | 16,900, with 36 on the primary |
| All writes on 400: p50 60 ms, p99 1,119 ms | A proxy asked for at most 32 more, so shares evened out. Writes near 50 ms went in and out of the slow lane, and lost their turn | It also asks for a quarter of the rest of its queue. A shape that is fast again is not held back | 274 and 422 ms; we did not separate the two |
| 36 proxies on a swamped new primary: 317 logins under way after 3 s | Each pool gave up waiting for its logins every 250 ms, and added one | At most one is added | Not run |
| 140 logins a second at a steady 45,000 a second | In part, we suppose, a burst of a few milliseconds taking any backend that had idled for 100 ms | That now takes a wait of 10 ms, or a backend idle for 2 s | Not run |
