# The fleet at peak, on separate machines

## The questions

On one machine a round trip is free, a dying server shares its kernel with the standbys, and 32 cores cannot hold seven busy servers, twelve proxies and 40,000 clients.
There, at 70% of capacity as 1+2, commit 9538a46 waits 0.8 to 2.4 s after a crash. Only separate machines can show:

1. Which steps of a failover grow with real round trips, twelve proxies and six standbys.
2. Whether a pool that is sized by feedback, and a `failure_timeout` of 300 ms, hold over such a network.
3. What binds at 60,000 a second.

The smallest fleet that has the main job's size is seven servers of 8 cores, twelve proxies of 2, and six load generators of 4. [`experiments/fleet`](../experiments/fleet) runs it.

## Commit 9538a46

PostgreSQL 18, 1+6 in three zones, 40,000 sessions, 400 backends, 5 GB, no huge pages. The network is a tunnel that uses each machine's own cores, about 100 µs for each packet sent. Loaded round trips took 6 to 15 ms.

| Load | Served a second | p50, p99 | Longest wait | Errors |
|---|---|---|---|---|
| The plain mix at 60,000 | 46,374 | 2.0 s, 11 s | | None |
| `app` at 7,500, two crashes and a freeze | 6,663 | 9 s before any fault | 40, 28 and 16 s | 25,909 of 53300, 307 of 08006 |
| `app` at 4,800, the same faults 12 s apart | 4,486 | p99 371 ms before | 19, 22 and 16 s | 8,791 of 53300, 215 of 08006 |
| `app` at 4,800, one crash | 4,816 | p99 286 ms before | 2.4 s | 5 of 40001, 1 of 08006 |

No promise was broken, and 9,232 of 9,239 open transactions were rescued. But an older build carried 8,000 to 11,000 of a narrower `app` mix, and nothing on one machine had hinted at this. What was seen at 4,800 a second:

| Seen | Figures |
|---|---|
| Rounds are most of the packets | 5,000 a second, each to all six standbys' agents. Those sent 44,000 packets a second, and all servers under 10,000. Each standby's agent used half a core, and its tunnel a whole one |
| Backends wait for the proxy | Of 215 on the primary, 4 ran and 70 were idle in a transaction, for 30 to 43 ms on average |
| The schema check keeps firing | 1,600 times a second, with 380 calls of the agent. The mix makes temporary functions |
| The pool never rests | It opened 50 to 160 backends a second with no fault. The successor had 90 for the primary's 215, and the other standbys as few as one for each proxy |
| A failover's steps | Decided within 10 to 50 ms, opened 150 to 290 ms later, and the replays held other work for a further 0.4 to 1.3 s |
| Rejoining | A rewound node replayed for 24 to 44 s, and each further failover made it start over. There had been no checkpoint since before the 5 GB were loaded, so it replayed all of them. Later runs have one after the load |
| Logins | 40,000 `app` sessions took 20 to 25 s to open, with the primary's agent at a whole core |

## As the changes came in

Each build had fresh machines, and one run. Their hypervisors withheld from 1% to 28% of their time, so the rows differ by more than the code. All have `app` at 4,800 a second, with faults 12 s apart.

| Commit | What it adds | p99 before | Crashes, s | Freeze, s | 53300 | 08006 | Rescued |
|---|---|---|---|---|---|---|---|
| 9538a46 | | 371 ms | 19, 22 | 16 | 8,791 | 215 | 1,999 of 2,001 |
| 63a2d75 | [Rounds by distance](rounds.md), [priority](agent-priority.md), [the catalog ready](failover-path.md), [warmer plans](primary-cpu.md) | 1.7 s cold, later 230 ms | 1.5, 14.7 | 5.1 | 3,856 | 311 | 1,491 of 1,494 |
| 7a389b3 | [A warm successor](few-backends.md) | 262 ms | 0.9, 2.4, 14 | 20.5 | 1,745 | 473 | 1,226 of 1,229 |
| def3093 | Less churn, bounded polling, a successor chosen by its host's steal, and a timeout of 300 ms | 128 ms | 1.1, 1.0, 0.8 | 1.8 | None | 2 | 162 of 164 |
| The same at 3,000, later | | 120 ms | 2.5, 2.7, 1.3 | | None | 162 | 40 of 40 |

The counts of rescues include transactions that were open during mere stalls, so they flatter the worse runs.

- The three waits of over 10 s in the second and third rows were on winners that lost 15% to 28% of their time to the hypervisor. The last build's machines were better, so its choice of successor is not shown to be what helped.
- The last row is worse than the one at a higher rate. In its second crash the last proxy had its lease only after 387 ms. The first, whose steps took 183 ms, is not explained.
- Timing rounds by distance took the standbys' agents from 5,000-9,000 packets a second each to 2,200-4,200, and their hosts from 45% busy to 30%.
- Bounding the polling took frontier requests from 6,400 a second to 3,300.
- At 300 ms, seven minutes and ten faults had no needless failover.
- With a checkpoint on every node after the load, the dead rejoined in 2.6 to 3.7 s.

The plain mix at 60,000 was served at 46,374, 54,988 and 56,921 a second by the first, second and fourth builds, with a p99 of 11, 6.6 and 5.6 s. The last refused 12,622 requests.

A wrong guess: logins seemed four times slower with the new pool. The script had let an idle host fix the next run's start while the last was still going.

## What binds

The steps of a failover now end about 0.3 s after a crash. The rest is the backlog, on a primary with little to spare: at 4,800 a second, of which 720 write, its eight cores are 72% busy.
At 3,000 a second a profile gave PostgreSQL 2.7 cores, a third of that in the kernel; the agent 0.8; and the tunnel 0.9, with half a core more that only `top` shows. That is about 5 ms for each transaction, several times what one machine needs.

| Still there | Why it matters |
|---|---|
| 150 to 220 backends on the primary, of which about 30 are in use | A stall fills them, the limit by run queue does not bind below full CPU, and each must be kept warm |
| Temporary functions set off the schema check 1,000 times a second, with 400 calls of the agent | Each invalidates caches in every backend, and the statement behind it waits a round trip with its backend held |
| Every commit waits for the agent too, with four nodes or more | A round trip, and most of the frontier requests |
| 5,000 rounds a second, to three standbys each | A third of each proxy's packets |
| 20 to 100 backends opened a second | Seven nodes and two users leave each proxy's lines with one or two backends |
