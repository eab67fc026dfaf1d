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
