# Where the wait of a failover goes

**Decision.** Notice a death sooner, overlap the proxies' logins with the opening of the epoch, and let a client keep its place in the backlog.
Keep no spare backends on a likely successor; [a later entry](successor.md) does.

## The problem

After [warm pools](warm-pools.md), writes on the fleet resumed 250 ms after a crash, yet the longest wait was 0.7 to 1.1 s at 20,000 a second, and
2.6 s at 40,000.

| Seen | Change |
|---|---|
| With 300 backends dying at once, the postmaster's exit was reported 70 to 120 ms after it was killed | The agent notices a dying server before the kernel has freed it |
| Proxies heard of an epoch once it was open, and only then shook hands and read the catalog | They hear of it while it opens, and log in during the barrier |
| Every longest wait was a session's second transaction. It was due during the outage, could be sent only after the first, and queued for the whole backlog again | A client that comes straight back keeps four fifths of its lead |
| A primary that died overloaded left each pool a large usual use. 100 logins at once then kept the winner's agent from answering for 260 ms | A new primary gets one login at a time for each 20 of the budget |

These were not measured one by one. The manual of 3599dc4 has the result of all four; [a later entry](application-traffic.md) has newer figures.

## What is left

One crash at 60,000 a second, with 9,000 writes a second arriving, sampled on the winner:

| After the crash | Backends | Writes a second | Its 8 cores |
|---|---|---|---|
| 0.15 s | 67 | The first | |
| 0.2 to 0.7 s | 159, rising to 288 | 2,000 to 5,000 | 85% busy, over two thirds of that in the kernel |
| 0.9 to 1.7 s | 336, rising to 379 | 10,000 to 14,000 | 80% busy |
| From 2.1 s | 378, of which about 115 are in use | 9,000 | 65% busy |

The longest wait, 1.1 s, builds up while the new primary does fewer writes than arrive. We took the forks for the cause, and tried to do without them.
Both trials ran with a checkpoint always under way, so that nearly every write logged a whole page, and the cluster was near its capacity before the crash.
Longest waits in seconds, from alternating runs, all shown:

| Backends at first, against the usual use; their doubling; logins at once | At 50,000 a second |
|---|---|
| **150%; 1.5 s; a twentieth of the budget** | 1.3, 1.8, 3.5 |
| 110%; 2 s; a tenth | 1.0, 1.3, 3.3 |
| 220%; 3 s; a tenth | 1.6, 1.8, 3.4 |

The second idea avoids the logins. Standbys usually tie in an election, and the first by name wins, so the successor is known in advance. [A patch](../experiments/warm-pools)
keeps the budget's slack open on it. The winner then began with about 160 backends in place of about 70.

| | At 40,000 a second |
|---|---|
| **No spare backends** | 0.9, 1.3, 1.4, 1.7 |
| Spare backends on the successor | 1.1, 1.2, 2.5 |
| The same, and almost no logins after the promotion | 1.5 |

**The guess was wrong, or at least not enough.** With its backends ready and few logins, the winner still did 3,000 to 5,000 writes a second in its first half second, and was as busy.
We did not find out why. Those backends had never run a write, and every page that they touched had to be logged whole. Neither change was kept.
