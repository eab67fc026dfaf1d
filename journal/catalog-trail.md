# Knowing from the log what has changed

**Decision.** The check behind each transaction stays as broad as it was. What it costs to trip has changed: the agent reads the invalidation messages in the log's commit records,
which lead to the OIDs of all that has changed. A look reads only those, and vouches for every name. The aim was no call at all for others' temporary tables. **That was missed:** each backend's next transaction still makes one.

## The problem

The [check](direct-changes.md) says only that the backend has had some invalidation. The agent then read the whole catalog, or in a large one all that the statement's names reach, which is every partition.
On ea48181, beside 300 transactions a second, five temporary tables a second took the median from 1 ms to between 449 and 1,562 with 2,000 partitions, and to 1,024 with 2,000 namesakes. `TRUNCATE` and `CREATE TABLE` elsewhere did the same.

## Options

Only the last was built. The rest were argued from PostgreSQL's source.

| Option | |
|---|---|
| No check where the event trigger is on | A superuser can evade the trigger, and it does not see an index that overtakes a replica's read |
| Ask whether the backend has read a catalog since the trip, by its counts of scans | It follows what was really used, with no argument. But a read's check comes after its Sync, where the counts may be flushed. And a read that a dropped index has overtaken reloads nothing |
| Ask the cache of file numbers for the statement's own tables | Private to the check. But views and partitioned tables have no file, it takes a lookup for each partition, and it misses a new table that hides another |
| A prepared statement with the tables' OIDs as constants, which shows when it is analysed again | Constant time at any size, and the best way left to no call at all. It needs a copy for each set of tables on each backend, a change of `search_path` sets it off, and it too misses a table that hides another |
| The backend compares row versions after a trip | A round trip as well, and it grows with the partitions |
| Check idle backends in the background after the first trip | It spares the cold backends, but not the busy ones, and wakes them all for each temporary table |
| Read the commits with `pg_walinspect` | It describes every record, so it costs far more than skipping them by their lengths |
| **The agent reads the log's bytes itself** | Chosen. It follows the change and not the schema, and also serves announced changes and new backends, which no narrower check would |

## How it works

A relation's message has its OID. A catalog cache's has only a hash, but for a cache with one key that is MurmurHash3's last step, which can be undone. So types, functions and schemas come by OID too.
Other caches give numbers that match nothing. A message for all relations replaces the single ones in its commit, so it breaks the trail.

A record can be in the log long before its commit shows, while that waits for the standbys. With `synchronous_commit` off it shows before it is written.
So each xid is accounted for. One that a snapshot shows committed, and that has no record, has the agent flush the log. If it still has none, it was logged before the trail began, and a full pass starts the trail again.
Until that has ended, looks go by names as before. The same follows a failover, and 16 MiB of log between two readings.

A large catalog is kept on the trail all the time, in place of its poll. A small one reads the log only after an invalidation.

`TestTheTrailLeadsToAllThatHasChanged` keeps a store by the trail alone through about 60 kinds of change, on 15 and 18, and compares it with a first reading after each.

## What each change gained

| Change | |
|---|---|
| The trail | With 2,000 partitions and temporary tables, a median of 3.2 ms against 3.3 without them |
| Reading the small catalogs only if a commit has touched a cache other than those of relations and types | The reading after a temporary table took 0.30 ms and not 1.6. With 2,000 schemas, 0.37 and not 3.3. Taking the log costs 0.2 ms more, or 0.1 with nothing new |
| A direct `ALTER TABLE` that holds no lock against writes is not announced | Beside an open `VALIDATE CONSTRAINT`, no calls. There had been 921 in 4 s, and a median of 42 ms |
| Dropping or indexing a relation that the catalog lacks is no change of the schema | A transaction that makes and drops a temporary table made over 4 calls, with two rounds of the fleet. It now makes one, which 32 clients shared in part |
| A statement's domains are found once for each state of the catalog | With 20,000 partitions and no change at all, the median fell from 1,866 ms to between 4.5 and 7.9 |

**Wrong guesses.**

- That every change invalidates the relations whose units it alters. `NO INHERIT` leaves the parent alone, which the comparison found.
- That a message of a shared catalog is rare. Each temporary table of an ordinary role has one, for `pg_shdepend`, and it had every database read its small catalogs.
- That the agent was all that grew with the partitions. The proxy went through every name for [the check of domains](domains-in-the-check.md), which took nine tenths of its time.

## Measured

[`waits.py`](../experiments/catalog-trail/waits.py): PostgreSQL 18 as 1+2, two proxies and the clients on four cores, 300 transactions a second, five changes a second or one new partition. Milliseconds, in single runs of 3 or 4 s.
Other work kept the machine's load between 70 and 160, and the direct p99 itself was between 3 and 116. **So the medians mean something, and the p99s little.**
The first column is from the trail alone, before the other changes. The 20,000 partitions are in two levels, since one parent takes PostgreSQL too long to fill.

| Median (p99) | 2,000 partitions | 20,000 partitions |
|---|---|---|
| Directly, no change | 0.9 (3) | 1.4 (41), 1.6 (116) |
| No change | 3.3 (19) | 7.9 (219), 4.5 (86) |
| Temporary tables | 3.2 (30) | 117 (875) |
| The same, made directly | 4.1 (35) | 36 (331) |
| `TRUNCATE` elsewhere | 4.0 (65) | 7.3 (83) |
| `ANALYZE` elsewhere | 2.0 (8) | 2.7 (14) |
| `CREATE TABLE` elsewhere | 4.9 (107) | 524 (1,707), 6.2 (60), 8.5 (92) |
| An open `VALIDATE CONSTRAINT` | 42 (330) | 207 (743), with 39 calls in all |
| A new partition | 7.2 (377) | **2,454 (4,480)** |

With 20,000 partitions, a p99 within twice the quiet one was not shown. The temporary tables' runs there came first after an upgrade of the proxies, and were not repeated.

With 2,000 namesakes, and two more clusters on the same cores, no form was told apart from the noise: medians of 8 to 62 ms, against 57 with no change.

## Twenty thousand partitions

An analysis has a name for each partition, and the history has 16,384 stamps, or 4,096 for storage. So at this size nearly any change shared a stamp with some partition, and the table was analysed again: by each waiting session, and at first on the event loop.
The wrong guess was that going through the names was the cost.

pgbench, 300 transactions a second, one proxy, five changes a second or one new partition. These are single runs of 6 s at a load of 60, so only large ratios mean much.

| Median (p99), ms | No change | `CREATE TABLE` elsewhere | `TRUNCATE` elsewhere | A new partition |
|---|---|---|---|---|
| Directly | 1.0 (8) | | | 1.0 (82) |
| Commit 10bb769e | 2.0 (9) | 4.6 (302) | 1.8 (393) | 358 (1,639) |
| The last 2,048 changed names are kept exactly, and the loop gives up after 2,048 nodes | 1.4 (4) | 1.5 (22) | 1.5 (10) | 24 (588) |
| Sessions with one shape share its analysis | 1.3 (4) | | | 3.6 and 5.4 (451 and 433) |

The last change cut the proxy's CPU beside new partitions from 7.5 cores to 1.4. A p99 within twice the quiet one is still missed.

## What is left

- The one call for each backend after any invalidation. The fourth option above would end it for most statements.
- A new partition has its whole table analysed again, about 0.2 s a shape at 20,000, and its statements run on the primary meanwhile. One name for a partitioned table would end that. It would also have to stand for each partition in announcements and replays.
- Following the log showed no cost in three alternating runs of `bench --only '^cost/'` on an idle VM, with all else that changed between 8684e38c and 2789b66b. The agent's µs for a single update were 29, 30 and 26 before, and 23, 21 and 29 after; for `tpcb` 67, 66 and 59, and 65, 47 and 75. In the last of those runs, in which the host withheld 3 CPU seconds, all nine rows were 14 to 29% slower. Heavier loads were not measured.

## Backends that have had temporary tables

They [were already reused](temporary-schemas.md). With 32 lasting sessions on 16 backends, ten ways to make one in each transaction opened 14 to 40 backends in 2 s, the first 16 included (`experiments/temporary-schemas/rates.py`).
They ran at 0.33 to 0.77 of the direct rate on that machine, where a block with no temporary table ran at 0.42. Each transaction trips its own check, and so has the call.
A new session whose first temporary table comes late in a block still costs a login, as it does directly: 65 a second against 85.
