# Where the time goes

## The question

The main job is 40,000 sessions through 12 proxies onto 400 backends of 1+6 servers, at 60,000 transactions a second, through a crash of the primary.
On one machine of 32 cores its clients, proxies and servers take each other's cores, so waits there say little. With a machine for each: which of them are busy, with what, who waits for whom, and who is last after a crash?
The smallest fleet of that size is [the one used before](fleet-at-peak.md).

## The run

[`experiments/fleet`](../experiments/fleet), on 25 virtual machines: seven servers of 8 cores, twelve proxies of 2 and six load generators of 4. PostgreSQL 18 in three zones, a million rows of 600 bytes, commit 432fa7d8.
Each figure is of one run. The network is a tunnel that uses each machine's own cores, and the machines differ in speed by up to a factor of 2. No run broke a promise other than the 10 s limit.

The job is the drill's plain mix at 60,000 a second for 18 s, of which 15% write, with a crash after 6 s. **It is not carried.**

| | Measured | The limit | How the limit is counted |
|---|---|---|---|
| Served a second | 45,657, and 87,867 requests were refused | 60,000 | The schedule. 9,000 writes a second take 5 of the primary's 8 cores on direct connections, by an earlier measurement, and reads have six standbys |
| A request before the crash: typical; slowest 1% | 2.1 s; 18 s | 4 ms; about 20 ms | Two round trips of 2 ms for a read, and one more for each statement of a block and for the standbys |
| The longest wait across the crash | 24 s | About 0.15 s | Until every proxy may send other work, in the light run below |

| Phase, in ms after the crash | Half of the 12 proxies | 90% | The last | The same at 5,000 a second and 6,666 sessions |
|---|---|---|---|---|
| Has heard of the winner | 142 | 154 | 163 | 56, 57, 58 |
| May send requests | 291 | 306 | 345 | 119, 121, 121 |
| The replays are over | 1,064 | 1,092 | 1,144 | 137, 139, 145 |
| Has no backlog | 20,726 | 21,989 | 22,921 | 167, 277, 295 |

| Cores, for 5 s before the crash | Computing | Sending: the tunnel | Waiting for disks | Withheld by the host | Idle |
|---|---|---|---|---|---|
| The primary, of 8 | 3.6: server 2.9, agent 0.45, WAL senders 0.24. Another 1.2 are in the kernel or in short processes | 1.75 | 0.02 | 0.1 | 1.25 |
| A standby, of 8 | 0.5 to 1.2 | 0.8 | 0.03 to 0.09 | 0 to 0.7 | 5.0 to 6.2 |
| A proxy, of 2 | 0.4 to 0.8 | 0.6 to 0.8 | 0 | 0 to 0.26 | 0.4 to 0.9 |
| A load generator, of 4 | 0.8 | 1.1 | 0 | 0 to 0.4 | 2 |

| The primary's 312 backends | Wait for a proxy or its client | For the standbys | Light locks | Disk | Row locks | Run | Idle |
|---|---|---|---|---|---|---|---|
| Mean of 20 samples | 187 | 27 | 26 | 24 | 4 | 9 | 32 |

**Why the last were last.** There is hardly a tail: each phase ends within 13% of its 90% mark, and the last proxy is one of those with the most sessions. All wait for the same thing.
The backlog is from before the crash, and ends only because the load does.

**What stands in the way.** The primary's line. Three of its backends in five wait for a trip to a proxy, while its cores are 84% busy and the standbys' are mostly idle.
So both remedies apply: less for the primary to do for each write, and fewer trips while a backend is held. The replays then hold other work for 0.7 s, which alone misses the aim of 0.5 s.

## Beside ea48181

The same machines, 40,000 sessions, and two crashes 12 s apart. The primary was not always the same machine.

| Load | Commit | Before the crash, ms: typical; slowest 1% | Longest waits, s | Refused | Rescued |
|---|---|---|---|---|---|
| Plain, 30,000 a second | ea48181 | 194; 12,660 | 28.5, 19.1 | 28,856 | 20,386 of 20,398 |
| | 432fa7d8 | 99; 8,572 | 24.8, 18.4 | 25,588 | 14,857 of 14,869 |
| `app`, 4,800 a second | ea48181 | 30; 185 | 15.5, 11.6 | 382 | 863 of 868 |
| | 432fa7d8 | 240; 791 | 8.1, 4.0 | None | 908 of 912 |

The `app` rows suggested that the new build was slower while calm. One quiet machine did not bear that out. It ran `holdfast drill --engine postgres --proxies 12 --replicas 6 --backends 400 --mix app --sessions 8000 --rate 5000 --faults crash-primary --calm 10s --duration 18s`, alternately:

| Commit | Slowest 1% before the crash, ms | Longest wait, s | Seconds of CPU that the host withheld |
|---|---|---|---|
| ea48181 | 19,524; 387; 901 | 45.7; 2.0; 6.6 | 1,406; 188; 192 |
| 8820e08a | 123; 89; 166 | 1.8; 0.8; 1.3 | 97; 56; 46 |

The old build lost more to its host in each run, so that shows no loss, and does not measure a gain.

On the fleet, half the rate overloads the primary's line just the same, so the limit here is under 4,500 writes a second.

A wrong guess: 25 s would do for 40,000 logins. They took 30 s, so five of six load generators gave up, and the light run above is what the sixth did.

## The question again

Since that run, reads need fewer requests to the primary's agent, backends are held for fewer trips, and a follower no longer sleeps in a failover. On one machine a crash at 20,000 a second now costs under 0.5 s.
One machine has no round trips, and cannot offer 60,000 a second. So, on the same fleet with 5 GB: what rate does it carry, what binds there, and what does a crash at 70% of that rate cost?

### Commit 10bb769e

The plain mix with no settings, 40,000 sessions, nine million rows of 500 bytes, and no huge pages. Each row is one run. No promise broke.

| Offered a second | Served | Typical; slowest 1%, ms | Refused | The primary's 8 cores: server; agent; WAL senders; tunnel; idle or withheld | Its backends wait for: a proxy; the standbys; light locks; disk |
|---|---|---|---|---|---|
| 20,000 | 19,986 | 42; 333 before the crashes | 0 | 2.3; 0.55; 0.5; 2.0; 2.4 | 95; 21; 1; 6 |
| 40,000 | 35,879 | 262; 8,760 | 5,651 | 3.0; 0.5; 0.24; 1.5; 2.5 | 125; 60; 74; 44 |
| 60,000 | 49,477 | 1,360; 11,360 | 15,625 | 3.1; 0.5; 0.23; 1.6; 1.9 | 178; 47; 31; 27 |

| Two crashes at 20,000, ms after each | Half of the 12 proxies | 90% | The last |
|---|---|---|---|
| Has heard of the winner | 92; 130 | 109; 147 | 127; 310 |
| May send requests | 272; 289 | 282; 301 | 302; 661 |
| The replays are over | 618; 938 | 637; 951 | 656; 990 |
| Has no backlog | 3,440; 5,190 | 4,080; 6,330 | 4,120; 6,370 |

The longest waits were 3.5 and 2.9 s, and 4,827 of 4,830 transactions were rescued. The standbys were two thirds idle at every rate.

**A wrong guess.** The primary sent 108,000 packets a second for 3,000 writes, which looked like chatter of ours. Counted by socket, two thirds are the tunnel's own copies.
The rest are 9,900 from backends to proxies, 5,900 to standbys and 3,500 from the agent.

### What that left open

It had no rate that the fleet carries within 100 ms, no run of writes alone, and no direct connections to tell the machines' limit from ours. The same fleet answers those for the final code.

Commit 9240eb58, on other machines of the same sizes, with the same data. Each row is one run. The first primary's host withheld 2 to 4 of its 8 cores in most runs, and those rows have a star.

| Load | Offered a second | Served | Typical; slowest 1%, ms | Refused | The primary's cores: server; agent; WAL senders; tunnel; idle |
|---|---|---|---|---|---|
| Plain mix, 240 direct sessions | 20,000 | 18,459 | 198; 5,439 | 0 | 3.8; 0.25; 0.35; 1.8; 1.6 |
| Plain mix, 40,000 sessions | 12,000 | 12,023 | 22; 73 | 0 | 1.9; 0.6; 0.5; 1.9; 2.5 |
| | 20,000 | 20,109 | 19; 83 | 0 | 2.0; 0.46; 0.54; 1.9; 2.9 |
| | 60,000 * | 42,399 | 2,966; 16,066 | 21,577 | 2.9; 0.54; 0.23; 1.4; 0.9 |
| Writes alone, 396 direct sessions | 30,000 * | 4,259 | 31,443; 33,554 | 0 | 2.1; 0.27; 0.26; 1.1; 1.2 |
| Writes alone, 40,000 sessions | 30,000 * | 9,586 | 17,904; 25,320 | 440 | 2.4; 0.54; 0.18; 1.2; 0.9 |

So the fleet carries 20,000 within 100 ms, which direct connections to one of its servers did not. A run at 28,000 gave no result, and nor did four others in which a load generator's logins were late.

**What binds** is the primary. At 20,000 its 3,000 writes a second take 670 µs each of its server, and the tunnel takes as much again. With what was idle, that allows about 30,000 of the mix: the limit of these machines, and half of the aim.
Beyond it the backends queue for the standbys (82 of 310), for light locks (51), for the disk (43) and for their proxies (109). A standby was then over half idle, and a proxy a third or more.

| Load through faults | Longest wait at each, ms | Rescued | Errors |
|---|---|---|---|
| Plain mix at 8,400 *, crashes 20 s apart | 1,037, 972, 461; a freeze, 1,871 | 161 of 162 | 41 of 40001 |
| Plain mix at 9,300 *, from four generators of six | 947, and then a stall of 10,099; 834; 563 | 3,641 of 3,644 | 45 of 40001, and 4,647 of 53300 |
| Writes alone at 4,800 | 401, 2,740 | None was open | None |
| Plain mix at 4,200 *, from three generators, crashes 12 s apart | 346, 476, **43,170** with a freeze | 200 of 208 | 67,291 of 57P03, 744 of 53300, 33 of 08007 and 15 of 40001 |

No write was lost or doubled, and no answer was wrong. A crash at 70% of the 20,000 was not achieved, and **0.5 s is missed even below that**.

| Six crashes of the plain mix, ms after each | Half of the 12 proxies | The last |
|---|---|---|
| Has heard of the winner | 68 to 417 | 76 to 431 |
| May send requests | 147 to 517 | 155 to 525 |
| The replays are over | 225 to 741 | 263 to 749 |
| Has no backlog | 498 to 1,191 | 601 to 1,365 |

**The stall** began 3 s after a failover that had gone well, and all proxies' writes nearly stood still for 10 s. One statement took 10.1 s, which breaks P7. No log has a cause. The new primary's first checkpoint, or the old one's rewind, is a guess.

**The 43 s** came from crashing primaries faster than they rejoined. That run followed an overload of writes with no checkpoint, so a rewound node replayed for 7 to 30 s. At the third crash two were still replaying, and two standbys had 160 bytes more log than the winner, so they had to wait for a rewind too.
That left the winner one standby of the three that it needs, and the freeze then took the winner. An election that waited a moment for the longest log would have kept those two. It was not tried.
