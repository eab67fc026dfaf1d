# A connection for each request

**Decision.** Each login still asks the primary's agent, after it has begun. The answer is made cheaper, and a login waits for others only in a crowd.
That takes a quarter to a half off the lookup's backend. It does not close the gap to PgBouncer.

## The problem

Zabbix and PowerDNS got about 0.6 of PgBouncer's rate on saturated cores. [The earlier entry](login.md) counted only the pooler's CPU, and found it near PgBouncer's.

[`rig.py`](../experiments/login-cost) counts every process. PostgreSQL 18 as 1+2, PgBouncer 1.18 with a file of passwords, everything on four cores of a machine at a load
of 60 to 95, runs of 3 s. A client logs in with SCRAM, reads one row and leaves. CPU is in µs for each connection. PgBouncer's rows show what the idle cluster uses.

| Clients | Through | A second | Pooler | Keeper | Agents | Agents' backends | Clients' backends |
|---|---|---|---|---|---|---|---|
| 8, 4,096 iterations | PgBouncer | 331 | 280 | | 658 | 326 | 212 |
| | Holdfast | 286 | 734 | 70 | 1,324 | 958 | 383 |
| The same over TLS | PgBouncer | 274 | 1,195 | | 719 | 388 | 208 |
| | Holdfast | 238 | 1,602 | 74 | 1,535 | 1,050 | 376 |
| 1, one iteration | PgBouncer | 1,749 | 143 | | 127 | 58 | 128 |
| | Holdfast | 396 | 698 | 61 | 1,100 | 855 | 358 |
| 8, one iteration | PgBouncer | 4,814 | 113 | | 48 | 20 | 123 |
| | Holdfast | 1,217 | 364 | 36 | 448 | 337 | 245 |

So most of the cost was never in the proxy. A connection makes two trips to an agent, where PgBouncer makes none: the role's lookup, and the frontier or a round for its read.
Each wakes an agent and a backend, and with a few clients hardly any is shared. The read also has a check or a probe behind it, which doubles its backend's time.
Zabbix itself was not run. A script with two `SET`s and three reads, in its manner, made 475 connections a second against 1,270, and the agents with their backends took 1,820 µs of each.

Wrong guesses: the keeper, which is under 3% of the total; TLS, which adds the same 900 µs to both poolers; and the 2 ms between lookups, which was thought to be what held one client under 500 a second.

## The options

| Option | Measured | Verdict |
|---|---|---|
| No spacing between rounds | 1, 8 and 64 clients: 460, 1,188 and 3,438 a second, against 414, 1,142 and 2,852 at 2 ms. One run each | A fleet's storm would have the primary run the query back to back |
| **Spacing in proportion to the last round's logins** | At 125 µs each: 470, 1,470, 3,352. At 400 µs: 474, 1,563, 3,031 | Chosen, at 250 µs, which was not itself run alone |
| **No hash joins in the query** | Its round trip fell from 0.36-0.39 ms to 0.29-0.36. With 500 roles, from 0.59-0.76 to 0.43-0.51 | Chosen. It hashed all of `pg_authid` twice for each login |
| The catalog's pages through `ProjectSet`, not a function scan | 0.38-0.40 ms to 0.34-0.38 | Within the noise |
| No pages for a client's lookup | 0.28 ms | A backend's proof would rest on an older reading, and a login trigger could fire twice |
| **Keep the answer while the snapshot stands** | 0.06-0.08 ms, with any number of roles | Chosen; see below |
| **The stream's goroutine runs the query itself** | Not measured alone | Chosen. It saves two changes of thread |
| Cache in the proxy, under a lease on the catalogs' locks | Argued only | The only one that removes the trip. But a stopped agent would block `ALTER ROLE`, and each command would have to be shown to hold its lock until it commits |
| Begin with a cached salt | Argued only, in the earlier entry | It hides the wait, saves no CPU, and refuses a new password once |

The chosen ones together, before and after, two alternating runs each:

| Clients | Agents' backends, µs | Agents, µs | A second |
|---|---|---|---|
| 1 | 640, 703 → 451, 274 | 967, 1,070 → 1,157, 641 | 422, 389 → 340, 578 |
| 8 | 326, 309 → 267, 209 | 464, 435 → 566, 414 | 979, 1,060 → 893, 1,222 |
| 64 | 124, 105 → 84, 81 | 208, 170 → 196, 189 | 1,797, 2,173 → 1,899, 2,016 |
| 8 over TLS | 620, 559 → 436, 411 | 977, 861 → 1,013, 985 | 363, 443 → 373, 386 |

Only the first column moves by more than the noise. No gain in the rate is shown.

## Why a kept answer is current

The query's result follows from its snapshot, the configuration and the clock. The agent keeps it with `pg_current_snapshot()`, `pg_conf_load_time()` and the second, and a later login
reads only those, after it has arrived. Any transaction that ends changes the snapshot. Three things are outside that:

| | Remedy |
|---|---|
| `has_database_privilege` reads a cache, whose invalidation follows the commit. A lookup between the two would keep a revoked right | It is read again each time |
| A password expires | One with under 2 s left is not kept |
| `datconnlimit = -2` and the clearing of `dathasloginevt` are written in place | They show within the second. A `DROP DATABASE` that has returned has changed the snapshot |

The short query is tried only after two lookups have had the same moment. So a server that commits between any two lookups pays nothing for it, and gains nothing.

## What is left

The two trips. Without a cache in the proxy, which could admit a role that PostgreSQL would refuse, a lone client cannot reach PgBouncer with a file of passwords.
