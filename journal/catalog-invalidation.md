# Keeping every proxy's catalog current

**Decision.** The catalog is kept object by object, and each analysis notes the names that it rests on. A change through a proxy is
announced by name before it commits. Statements that depend on those names have the agent look at them before and after they run;
nothing waits for the change itself. Changes through no proxy are found by a signal from the server's own caches.

## The problem

A proxy that judges `SELECT f()` by an old catalog may take a write for a read, or miss a setting that it makes. The first design had
one number for all catalogs, raised after a change had committed. Every statement then waited for a reload of the whole snapshot, and
each new statement shape for a hash of every catalog row's version. At 20,000 tables that stopped everybody (first table below). And
between the commit and the announcement, a replaced function ran as a proven read, and its setting stayed on the backend.

## Old against new

[`experiments/schema-changes`](../experiments/schema-changes): 20,000 tables, PostgreSQL 18, three nodes and two proxies, 1,000 reads and 500 writes
a second on an unrelated table, timed from when they were due. The 32-core machine was shared, at a load of 20 to 90, so the p99 without DDL itself
varied threefold. Milliseconds; the range of two runs of 6 s for commit 3599dc4, and the median (range) of three for this design.

| Five `CREATE TABLE`s a second | Old: read p99 | longest | New: read p99 | write p99 | longest |
|---|---|---|---|---|---|
| None | 27-36 | 88 | 26 (14-36) | 33 (29-330) | 359 |
| Through a proxy | 8,000-9,500, 30 errors | 9,519 | 16 (13-37) | 23 (19-57) | 97 |
| The same, with computed names | not run | | 17 (17-41) | 46 (17-50) | 72 |
| Directly | 59-147 | 4,275 | 23 (17-28) | 27 (22-29) | 54 |
| In another database | 5,600-5,700 | 5,695 | 18 (18-68) | 20 (17-33) | 120 |

| | Old | New |
|---|---|---|
| `SAVEPOINT` with an old name, and with a new one | 0.5, 163 | 0.5, 0.8 (the parser; see below) |
| Longest wait in a failover just after one DDL | 2,627-3,623 | 210 (171-287) |
| Until a direct change is acted on, median of five | 6,337 | 112 |
| A proxy's first statement | 1,488 | 1,115 |
| One `CREATE TABLE` through a proxy; directly 7 | 18 | 42 (32-43) |

On a machine that ran nothing else, at 2a12341 and with PostgreSQL 15, the p99s were these, as the range of three runs:

| Five `CREATE TABLE`s a second | Read | Write |
|---|---|---|
| None | 3.4-5.8 | 3.1-4.9 |
| Through a proxy | 4.0-5.2 | 3.5-4.6 |
| The same, with computed names | 3.7-4.8 | 3.4-4.8 |
| Directly | 3.7-4.2 | 3.5-3.6 |
| In another database | 3.8-4.6 | 3.4-4.3 |

A savepoint's new name still cost 0.1 to 0.3 ms more than an old one, for the parser. A lone savepoint command whose name has a digit is now read from its tokens. In four runs at 20,000 tables on a shared machine,
an old name took 0.33 to 0.45 ms and a new one 0.33 to 0.46.

## Sending only what changed

Nodes of the graph are known by OID, so an object can be read and replaced alone. That ended the pruning of nodes that lead to no
effect, which needs the whole graph; the edges that every table has are implied instead.

| Option | |
|---|---|
| Keep the rows, rebuild the graph and diff it | Argued only. The CPU still follows the catalog. |
| Load objects when a statement first names them | Argued only. Each first use costs a round trip, and a name with a computed part needs them all. |
| A numbered log of changes | Argued only. It dies with the agent, so each failover needs a second way to catch up. |
| **A hash for each of 512 buckets of OIDs** | Chosen. The proxy sends its hashes and gets the buckets that differ: a 512th of the catalog for each, and no state. |

A cached analysis is checked against a table of when each name last changed. If it must be made again and comes out the same, the old
`Query` is kept, with the cost that the pool has learned.

The frontier still has one number. Waiting for a fetch after each rise would charge everybody, so a proxy fetches in the
background and quotes the number afterwards. Meanwhile it works under the lease that it had before, which is just what the agent waits out for a
proxy that does not quote.

## Before the commit

| Option | |
|---|---|
| Dependent statements wait until the change is in | Argued only. `CREATE INDEX CONCURRENTLY` waits for a transaction that would wait for it, and a dead proxy stops them all. |
| The change waits until dependent statements have ended | Argued only. They are usually waiting for its lock. |
| **Dependent statements have the agent look, and are judged again when they end** | Chosen. A look takes no lock and waits for nobody. |

While a change is announced, its dependents run alone on the primary, with a marker and all their session's settings. One that was sent
earlier gets the new effects added when it ends, before its backend is released; a read that ran on a replica runs again. With that step taken
out, 17 of the 37 forms that were run from `TestAStatementThatMeetsASchemaChange` fail. An announcement is renewed each second and runs out after five,
so a dead proxy costs the dependents five seconds of looks.

Two first guesses were wrong:

- **Announcing at the commit is enough.** A write that queues behind a new default's lock has been sent without the custom setting that the
  default reads, and commits in the same packet. So DDL on an existing object is also announced before it takes its locks. That only lends settings.
- **The text tells the names.** Partitions and tenants are made by `EXECUTE format(...)`, which would put every statement in doubt. Just before
  such a commit, the backend is asked for its locks and its newest catalog rows.

Replicas get a change later than the proxies do. Until all have replayed it, its dependents stay on the primary.

## Changes through no proxy

| Signal | |
|---|---|
| An event trigger | Argued only. It installs objects in the application's database. [One was added later](event-trigger.md). |
| Invalidation messages in the WAL | Argued only. The cost follows the writes. |
| The catalogs' statistics counters | Argued only. A backend may publish them 10 s late. |
| A hash of every row's version | The old way: 160 ms or more after any write. |
| **The server's own caches** | Chosen. About 1 ms at any size. |

A backend forgets that no relation has some file number whenever any relation changes, and its lists of functions whenever any function
does. Asking again then costs an index scan, which it counts. That is internal behaviour, so it is tested on each version, a connection trusts it only
after seeing both scans counted, and a full pass runs anyway in 0.5% of the time.

The signal does not say what changed. Comparing every object's row versions took too long to be done often: a direct change was acted on after a median of 388 ms, and
up to 2.6 s. So a quick pass for rows newer than the last comes first, and the full pass finds deletions later. That gave 112 ms, and up to 130.

`BenchmarkCatalog` in `internal/effects`, in milliseconds, on the same machine at a load of about 100. The three readings include an `ALTER TABLE` and the update of an analyzer.

| Tables | Signal | By name | Quick pass | Full pass | First load | Snapshot |
|---|---|---|---|---|---|---|
| 100 | 0.5 | 7 | 9 | 12 | 36 | 177 KB |
| 20,000 | 1.5 | 11 | 103 | 388 | 2,576 | 10 MB |

## Across a failover

The new primary's agent answers at once that it knows nothing, and reads the catalog in the background. Proxies keep what they have, and keep
the announcements that they had heard, until its hashes can be compared. A replay that calls a function, or that may have committed without a
marker, first has its own names looked at. Keeping a copy on each standby was only argued: it needs a session in every database there.

With a function replaced 430 times under six callers, through three failovers and the death of the DDL's proxy, none of 3,093 writes was
lost or doubled, each caller kept the setting that it made, and no caller got an error.

## Staying out of the way

`DROP DATABASE`, a rename, and `CREATE DATABASE ... TEMPLATE` fail if another session stays for 5 s, and a poller is such
a session. Reconnecting for every poll would fork twenty backends a second. So the connection stays, looks in `pg_locks`
four times a second for one of those commands, and leaves; its next login waits behind the command's lock. At most six
databases keep a connection, and all polls together come to 40 a second at most. The signal needs a lasting connection, so the others get a pass each time.

## What it costs

- DDL is slower for its own client, by two rounds of the fleet, or three if it alters an object: 42 ms against 18 above.
- Noting and checking the analyses is 3% of the relay's time in `BenchmarkRequest`, by profile. Timings of the two builds differed by less than the machine's noise.
- A new shape takes about 5.5 µs to analyse against 4.2, if it is a point read. A cached one is as before.
- The snapshot is larger, 10 MB at 20,000 tables, since nothing is pruned.

## What is still open

Changes that come through no proxy, and writes that were sent before an announcement, are now [caught by a check on the backend](direct-changes.md), which also lists what it misses. This remains:

- A proxy whose lease has been out for over 100 ms ends its running statements by the catalog that it has, unless their check has shown a change. So this matters only for the changes that the check misses.

If a backend is lost between a statement's commit and its second judgement, a look by the agent stands for the check. A session in which a new definition may have left a setting is [then ended](bugs/session-ended-for-a-slow-analysis.md).
