# A mix that ORMs would send

**Decision.** The drill and the benchmark have an open-loop mix that imitates the messages of six frameworks, on an untidy schema. It was written before its author had read the relay or the architecture.

## The problem

An ordinary ORM application carried about 9,000 operations a second directly and under 600 through Holdfast, and no benchmark showed it. The `app` mix has built-in types only, no DDL, no pool that pings or
resets, and sessions that keep one tenant. Its benchmark is a closed loop, which hides stalls.

| Option | Verdict |
|---|---|
| Run the frameworks themselves | The truest, and `scripts/applications` does it. It needs five runtimes, has no schedule, and checks no answer |
| Add habits to `app` | Its figures would no longer compare with earlier ones, and pgx cannot send `BEGIN` or `DISCARD ALL` with the next statement |
| **Send each driver's messages by hand** | Chosen. One table says how the frameworks differ, and one set of requests serves all |

Npgsql's reset was read in its source. Rails's settings, SQLAlchemy's savepoints, Prisma's cache and pings, Django's time zone and pgjdbc's isolation query were checked against public code and logs that quote them.
The rest is from memory, and the shares are guesses. No trace of a real framework was compared with the mix.

Temporary tables, `ANALYZE` and migrations come by the clock. As a share of the traffic they would grow with the rate, and a search for capacity would measure only them.

## The figures

PostgreSQL 18 as 1+2, one proxy, everything on four cores that other work also used, single runs. One operation is a web request. CPU is in µs for each, and includes what the cluster uses when idle.

    go run ./bench --only orm/ --before OLD_BINARY --pg-bin DIR --rows 200000 --clients 32 --runs 1 --for 6s --warmup 1s

| At a load of 140 | Closed loop | Capacity | At 300 a second: carried | p50, ms | p99, ms | Primary | Standbys | Proxy |
|---|---|---|---|---|---|---|---|---|
| Direct | 2,224 | 884 | 308 | 2.5 | 19 | 1,950 | 773 | |
| ea48181 | 188 | none found | 103 | 7,054 | 17,520 | 9,524 | 3,551 | 2,873 |
| b1656055 | 807 | 366 | 315 | 23 | 257 | 2,782 | 1,616 | 1,102 |

The same build met the limit at 366 and missed it at 300, so the waits say as much of the machine as of the proxy.

With parts left out, on commit 794ab591, at 150 a second and a load of 60:

| | p50, ms | p99, ms | Proxy | Agents | Agents' backends | Clients' backends |
|---|---|---|---|---|---|---|
| Direct, everything | 1.8 | 5.4 | 159 | 1,648 | 1,028 | 1,143 |
| Everything | 7.4 | 113 | 2,505 | 2,519 | 2,280 | 2,191 |
| No chores | 3.8 | 16 | 1,487 | 2,080 | 1,064 | 2,025 |
| Only migrations | 5.3 | 115 | 2,562 | 2,220 | 1,390 | 1,984 |
| Only temporary tables | 4.8 | 37 | 1,398 | 2,445 | 2,097 | 2,144 |
| Only `ANALYZE` | 3.8 | 13 | 1,252 | 2,078 | 1,047 | 1,770 |

Leaving out pings, resets, search paths, blocks around reads, logins or advisory locks moved no CPU figure beyond the noise. Each framework alone cost its backends 1.7 to 2.7 times what it does directly.

## What the profiles showed

| | |
|---|---|
| 19% of the proxy went to asking whether a word is a type with effects | `orders` in `orders.id` is also a row type, in every tenant's schema, and each new shape walked all of them once for each column. A word before a dot cannot name a type, and is no longer looked up. The gain was not measured alone |
| The successor planned 6,008 samples during 16,668 transactions | They are bounded for each backend, but with a schema for each tenant they go on for many seconds after a start. A short run measures that, so `orm/steady` begins with a closed loop |
| The check behind each transaction took 1,583 ms of the servers' time, in 4,419 runs | The clients' own statements and the samples took 3,168 ms. A fifth of the checks' time was in parsing, for 1,308 of those runs. Not changed |
| Nearly each read in a light load has a frontier request or a round of its own | About 700 µs of each operation, in the agents and their backends. Not changed |
