# Keeping every proxy's catalog current

**Decision.** One number in the frontier says that some catalog may have changed. A schema change through a proxy raises
it and is acknowledged only when every proxy has quoted it or has no older lease. Other changes are found by polling.

## The problem

A proxy that judges `SELECT f()` by an old catalog may take a write for a read, and run it twice. The change can come
through another proxy or through none.

| Option | Why not |
|---|---|
| An event trigger that notifies | It installs objects in the application's database, and misses direct catalog updates |
| Reading invalidation messages from the WAL | It means scanning all of the WAL, all the time |
| A look at the live catalog before each statement | A round trip and a fingerprint each |
| **Announce what comes through a proxy, poll for the rest** | Chosen |

These were settled by argument. The wait for quotes needs no new failure handling: a proxy sends nothing without a
lease, so a silent one is waited for only until its last lease from before the change has run out, 300 ms by default.
Idle proxies ask every 25 ms, so the agent also nudges them to ask at once.

A change through no proxy is seen late: after 100 ms, or 20 times a poll's cost if that is more. The poll raises the
number only if the snapshot's *content* differs, so that `GRANT` or `TRUNCATE` flushes nobody's cache.

A statement of a new shape also waits for a look at the live catalog, at most 100 times a second for each proxy. Beyond
1,000 new shapes a second, nine in ten already go without. There the looks slow to 10 a second, since under writes each costs
the primary 3 ms or more.

## Across a failover

The number changes with the epoch, so every proxy asks again, on the failover path. Loading a snapshot there would cost
eight times a fingerprint. The fingerprint is made of row versions, which are the same on a physical copy, so a
proxy sends the fingerprint that it has, and a new primary that finds the same one loads nothing.

## Staying out of the way

`DROP DATABASE`, a rename, and `CREATE DATABASE ... TEMPLATE` fail if another session stays for 5 s, and a poller is such
a session. Reconnecting for every poll would fork ten backends a second. So the connection stays, looks in `pg_locks`
four times a second for one of those commands, and leaves; its next login waits behind the command's lock. At most six
databases keep a connection, and all polls together come to 40 a second at most.

## What it costs

`BenchmarkCatalog`, on PostgreSQL 18. Milliseconds, medians of three runs
on an otherwise idle 32-core AMD EPYC virtual machine.

| Tables | Snapshot | A look, server idle | A look, under writes | A change, until a proxy has the new catalog |
|---|---|---|---|---|
| 100 | 85 KB | 1.0 | 3.0 | 28 |
| 3,000 | 822 KB | 0.9 | 30 | 235 |

The look while idle compares `pg_current_snapshot()` with the last one and skips the fingerprint. Before that, an idle
cluster with 3,400 tables spent 3% of a core on polling.

The last column is the weak point. Each schema change reloads the whole snapshot, and that database's statements wait
for it on every proxy. That made a restore quadratic: 30 `CREATE TABLE`s beside 3,400 tables took 23 s on a busy machine. So a session that
has just changed the schema now runs its next schema change without waiting for the reload, and 2,400 of them take 30 s
through a proxy against 13 s directly. Other sessions still wait. Loading only what changed would end that, and has not
been built. The look under writes also grows with the number of tables, and it is on the failover path.
