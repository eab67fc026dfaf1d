# Traffic worth tuning on

## The problem

The drill's mixes have one schema and about 20 statements. Any backend is warm for them after a few dozen writes, so they showed a crash costing under a second
where an application's traffic waited 8 to 21 s. Tuning needed a workload with that weakness in it, whose answers are still checked.

## The design

`--mix app` has 660 texts, 6 schemas of 48 tables, 4 time zones and 4 roles. [The manual](../docs/drill.md#an-applications-traffic) lists the rest. The options were only argued.

| Choice | Instead of | Why |
|---|---|---|
| Each kind of table has rows, events and notes, which the record calls trucks, loads and pings | A second checker | All seven promises are judged by code that is already proven to fail. It only had to learn that loads come from many sequences |
| Each row names its schema and table, and its time follows from its id | Adding `current_setting` to every statement | Most real statements read no setting. A mix in which all did would hide what sharing plans across zones gains, and what it can break |
| Sessions log in as ordinary roles | The address's user | A superuser skips row security and privileges, and one user makes one pool |
| Habits that cost Holdfast stay in: `statement_timeout`, triggers, read-only blocks, a new savepoint name each time | Leaving them out | Applications have them. The last flatters any build that is compared with 3599dc4, which reads the catalog for each new name; it is in 0.3% of operations |

The first test of the checks passed for the wrong reason. Its saboteur put a `SET` before a read, the driver took that empty result for the reply, and
"a row was hidden" stood in for a wrong zone. Each case now requires its own message.

The mix changes nothing in the proxy or the agent, so it costs no speed.

## On separate machines

PostgreSQL 18 as 1+6 on 8-core VMs with 8 GB of shared buffers, 12 proxies on 2 cores each, 400 backends, 40,000 sessions in 16 shards, 4.9 GB, round trips of 2 ms or more.
The hosts are shared. Each build began from the same copy of the data. All runs were within 45 minutes, and **each figure is one run**.

    holdfast drill init --mix app --dsn PRIMARY --trucks 2000000 --row-bytes 600
    holdfast drill load --mix app --dsn PROXY... --uneven --sessions 2500 --shard I/16 --rate RATE --warmup 15s --start-at -

### Capacity

**No rate had a p99 within 100 ms:** 3599dc4 gave 106 ms at 4,000 a second, and 113 at 6,150. Over 1% of operations are transactions of eight or more round trips through a proxy, so
on this network that limit is the unloaded p99. We left the mix alone and took 200 ms.

| p99, ms | Huge pages | 5,380 | 6,560 | 8,000 | 9,760 | 12,000 | Capacity within 200 ms |
|---|---|---|---|---|---|---|---|
| 3599dc4 | Yes | | | 149, 123 | 170 | 1,802, 1,549 | 9,760 |
| | No | | | 108 | 319 | | 8,000 |
| c9a1cd8 | Yes | 115 | 216 | 235, 491 | 3,377 | | 5,380 |
| | No | | | 251 | | | Under 8,000 |
| 67d645e, with the scheduler | Yes | | | 216 | | | Under 8,000 |
| 8341d8a | Yes | | | 10,417 | 8,572 | | Under 6,000 |
| df90dfa | Yes | | | 140 | | 178 | 12,000 or more |

The first three runs of c9a1cd8 had another VM as their primary, and its fourth lost 0.7 cores to the host. Still, it was behind 3599dc4 in every run at 8,000 or more.
df90dfa's run at 12,000 came after its crashes, with another VM as the primary; the last two runs of 3599dc4 followed it at once. The effect of huge pages on capacity is lost in the noise.

**8341d8a collapsed with no fault,** even at 6,000 a second: a p99 of 2 s in one run and 12 s in another, with 100 backends opened a second. A proxy had looked for a schema change about once for each
backend that it had opened. On the primary, 153 backends sat idle in a transaction, for 110 ms on average, while 2 ran. It was gone in df90dfa, which includes c4755e7's fix of those looks.

### Crashes

The primary's server is killed at 6,000 a second, which is 61% and 75% of 3599dc4's two capacities. We kept one rate for all builds, so that rows compare. Nobody waits for the dead to rejoin.

| Build | Huge pages | Apart | Longest wait, s | p99 normal after, s | Backends opened a second, next 3 s |
|---|---|---|---|---|---|
| 3599dc4 | Yes | 22 s | 1.7, 1.9, 0.9, 10.1, 4.9 | 4.5, 6.5, 1.7, over 20, 14.1 | 114 to 193 |
| | No | 22 s | 1.9, 2.7, 1.3, 10.3, **55** | 4.5, 7.8, 2.3, over 20, over 21 | 110 to 164 |
| c9a1cd8 | Yes | 22 s | 1.3, 9.5, 1.8, **54**, **49** | 2.8, over 20, 3.7, over 20, over 21 | 140 to 207 |
| | No | 15 s | 2.5, 2.7, 5.9 | 5.9, 12.1, 11.3 | 134 to 148 |
| 67d645e | Yes | 15 s | 0.9, 1.1 | 2.1, 2.5 | 151 to 167 |
| df90dfa | Yes | 12 s | 1.2, 1.0, 0.8 | 2.6, 2.7, 1.7 | 96 to 143 |

While a quorum was left, writes resumed within 0.2 to 1.2 s, and within 0.52 s on df90dfa. Before the first crash the fleet opened 3 to 10 backends a second. The fourth and sixth rows ran under `perf` for their first crash.
A wait counts for the crash before it was due, so a fourth crash's can include the fifth's outage.

**The bold figures are a lost quorum.** The first node to die rejoined in about 17 s. Later rewinds outlasted the 22 s, so each crash interrupted them, and the fifth left three of seven nodes.
They then needed another 46 to 106 s. Clients got 57P03 and 08007, and 2 and 2,215 statements took longer than P7's 10 s; so did 518 across three crashes of 8341d8a, which was overloaded before the first.
The first row had 308 refusals with 53300, and the third 3,677. The last three had only 40001. No run dropped a session or broke P1 to P6.

### Where the primary's CPU goes

Percent of the machine's busy samples, by `perf` with call stacks. A catalog cache that misses counts there, whatever asked it. The tunnel is these VMs' network.

| | Cores | Login | Catalog caches | Parse | Plan | Execute, commit | Sockets | Agent | Tunnel | Rest |
|---|---|---|---|---|---|---|---|---|---|---|
| 3599dc4, calm at 8,000 | 6.2 | 0 | 4 | 9 | 5 | 27 | 11 | 8 | 14 | 22 |
| 3599dc4, overloaded at 12,000 | 7.0 | 6 | 12 | 14 | 8 | 21 | 14 | 2 | 7 | 16 |
| c9a1cd8 without huge pages, calm at 6,000 | 5.7 | 2 | 6 | 11 | 6 | 23 | 11 | 10 | 13 | 18 |
| Its successor's first 2 s | 7.0 | 20 | 18 | 7 | 5 | 19 | 6 | 6 | 6 | 13 |
| The next 3 s | | 10 | 20 | 12 | 8 | 21 | 9 | 2 | 7 | 11 |
| df90dfa, calm at 6,000 | 5.1 | 0 | 6 | 5 | 4 | 22 | 8 | 13 | 14 | 28 |
| Its successor's first 2 s | 6.3 | 17 | 12 | 7 | 7 | 22 | 7 | 7 | 7 | 14 |
| The next 3 s | | 2 | 9 | 6 | 9 | 23 | 9 | 9 | 12 | 21 |

We expected planning to lead. After a crash, logins and catalog caches cost two to three times as much as parsing and planning together, so opening fewer backends on the winner
should gain more than rehearsing statements.

### The roofline

`--writes 1` at 900 a second, the writes of the mix at 6,000, on c9a1cd8 without huge pages. The idle agent and replication are in both rows. At this load much of the CPU goes in waking up, so the
figures overstate what one more transaction costs.

| For each write transaction | Server's CPU, ms | Agent's | Whole machine's | Packets | p50, ms | p99, ms |
|---|---|---|---|---|---|---|
| Direct, 96 sessions | 1.8 | 0.4 | 3.9 | 35 | 15 | 54 |
| Through the proxies, 4,000 sessions | 2.9 | 0.8 | 5.6 | 57 | 36 | 126 |

Not measured: the time for which a transaction holds a backend, a frozen host, 90% of capacity, and the other mixes.

## The same fleet, with a successor and quick rewinds

New machines of the same sizes, and the same data and commands. "Now" is 737529d in the first series and af829bb afterwards; they differ only in tests. The order was now, 3599dc4, now, now without huge pages, and then the
plain mixes, all within 40 minutes. Each series began from the same copy of the data. Every run is listed. **The targets for waits and for capacity were all missed.**

### Capacity

Again no measured rate had a p99 within 100 ms over a whole run, so the limit is 200 ms. Each run is 8 s after 12 s of warming up. None had an error or a violation.

| p99, ms | 8,070 | 9,840 | 10,660 | 10,870 | 12,000 | 13,000 | Capacity | Primary's µs an operation at 9,840 |
|---|---|---|---|---|---|---|---|---|
| Now, first | | 123 | 246 | 181 | 584 | 4,776 | 9,840 to 10,870 | 585 |
| 3599dc4 | | 189 | | | 5,932 | | 9,840 | 668 |
| Now, second | 146 | 225 | | | | | 8,070 | 641 |

So capacity is about that of 3599dc4, where the target was 1.5 times. The run at 12,000 was its cluster's first, and its backlog was gone after three of its seconds; that at 10,660 followed the overload at 13,000.
We took 10,000 as the capacity. By the second series alone, 7,000 is 87% of it and 9,000 is beyond it.

From a cold start at 7,000, the longest wait in each of the first four seconds was 468, 241, 299 and 338 ms, with a p99 of 146 ms over 12 s. 3599dc4 had 627, 428, 290 and 615, and 178 ms.
No later second had over 280 ms now, or 397 then. The time to a normal p99 was not worked out.

### Failures

Nobody waits for the dead to rejoin. A frozen host is its server and agent stopped for 5 s.

| Build and fault | Rate | Apart | Longest wait, s | p99 normal after, s | Longest gap in writes | Rejoined after, s | 40001 |
|---|---|---|---|---|---|---|---|
| Now, killed | 7,000 | 22 s | 0.57, 1.19, 1.31, 1.48, 0.59 | 0.8, 2.6, 3.9, 3.7, 1.3 | 463 ms | 2.8, 3.2, 2.9, 4.6, 5.5 | 61 |
| 3599dc4, killed | 7,000 | 22 s | 1.46, 12.7, 7.3 | 2.8, over 20, 15.1 | 517 ms | 21.8, and twice not within the run | 92, and 360 of 53300 |
| Now, killed | 7,000 | 15 s | 5.0, 1.7, 2.7, 1.3, 1.3 | over 13, 3.4, 7.7, 5.3, 2.9 | 660 ms | 2.7, 3.0, 2.9, 3.5, 3.0 | 58 |
| Now, frozen | 7,000 | 15 s | 1.7, 2.1, 1.9 | 3.9, 5.0, 5.3 | 969 ms | 4.5, 4.0, 4.9 from waking | 43 |
| Now, killed | 9,000 | 15 s | 1.3, 2.5, 4.9 | Not normal before the first | 590 ms | 4.9, 3.6, 4.9 | 54 |
| Now, killed, no huge pages | 7,000 | 15 s | 3.1, 1.5, 2.7, 6.7, 11.1 | 10.0, 3.6, 6.5, over 13, over 14 | 673 ms | 3.0, 3.2, 3.6, 3.5, 4.5 | 90 |

None of these dropped a session or broke a promise. A wait includes time behind the session's earlier operations, which P7 does not count.

The mechanisms work. The named successor won all 21 elections, four times after fetching log. Its epoch opened 0.16 to 0.45 s after a kill, and 0.66 to 0.68 s after a freeze. All six standbys were back before each next fault.

**What is left is the winner's backlog.** In the 3 s after a kill the winner's machine used 5.8 to 6.9 of its 8 cores, and no overloaded primary here got past 7.0. Calm at 7,000 already takes 5.3 to 5.6, so little is left for catching up.
In those 3 s the fleet opened 82 to 210 backends a second, about as many as before there was a reserve, and the two crashes under 0.6 s were the two with the fewest. Whether the logins cause the backlog or follow from it was not separated, nor on which nodes they were.
With no fault it still opened 13 to 46 a second, where the aim was none. The first and third rows are the same code at the same rate. The first had carried five runs before it and the third three; we do not know whether that or the shared hosts made the difference.

### The plain mixes

400,000 rows and the drill's default sessions, so these do not compare with the manual's figures for 9 million rows and no settings. Steady runs are 6 s after 8 s of warming up, and the others have two kills 12 s apart.

| Build | Load | Done a second | p99 | Longest wait | Longest gap in writes | Errors |
|---|---|---|---|---|---|---|
| Now | The mix at 29,000 | 29,117 | 146 ms | 0.71 s | | None |
| Now | The mix at 35,380 | 33,787 | 6.2 s | 9.7 s | | 564 of 53300 |
| Now | The mix at 20,000, killed | 19,969 | 481 ms | 1.0 and 0.7 s | 342 ms | 102 of 40001 |
| 3599dc4 | The same | 19,961 | 379 ms | 1.4 and 1.6 s | 336 ms | 85 of 40001 |
| Now | Writes at 29,000 | 7,956 | 26 s | 28 s | | 55,742 of 53300 |
| Now | Writes at 23,770 | 9,687 | 22 s | 24 s | | 16,140 of 53300 |
| Now | Writes at 20,000, killed | 11,519 | 51 s | 62 s | 306 ms | 75,440 of 53300, and 59,076 never sent |
| 3599dc4 | The same | 13,243 | 34 s | 45 s | 286 ms | 51,723 of 53300 |
| Now | Writes at 7,000, killed | 6,214 | 7.5 s | 6.4 and 13.3 s | 355 ms | 1,489 of 53300 |

**Single writes were overloaded from 20,000 up, and the kills in that overload broke P7:** 1,768 statements took over 10 s. The nine that we read were sent 4 to 8 s before the first kill, and acknowledged after 10.15 to 10.52 s.
P1 to P6 held. The commit mode went back and forth under that load, often after one or two seconds. The cause was not found. 3599dc4 was overloaded too, with 419 violations; the nine that we read were the same kind.

Even at 7,000, where the calm p99 was 58 ms, neither winner had worked off its backlog 10 s later. That run had no violation, and was not made on 3599dc4.

Not run: the capacity for single writes, a frozen host or 90% on 3599dc4, capacity without huge pages, and a new roofline.
