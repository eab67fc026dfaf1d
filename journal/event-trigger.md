# An event trigger announces direct DDL

**Decision.** Each database has an `ENABLE ALWAYS` event trigger. It holds DDL from a direct connection until the agent has announced it by name, as a proxy announces its own.
[The check behind each request](direct-changes.md) stays for what the trigger misses, and reads no catalog any more.

## The problem

The check comes after a statement has run, which is too late for [a `%TYPE` variable](bugs/direct-ddl-is-known-late.md). To see casts, types and schemas it summed five catalogs in the client's
transaction, which [locked them, and needed libxml](bugs/schema-check-reads-catalogs.md). And a [subscription made directly](bugs/subscription-confirms-unsafe-rows.md) ran for a moment without waiting for the standbys.

Earlier entries turned a trigger down because it puts objects in the application's database. As members of the extension `plpgsql`, which `initdb` makes, they are in no dump and `pg_upgrade` leaves them behind.

## How the two talk

The trigger's transaction is open, so nothing that it writes can be seen.

| Option | |
|---|---|
| The agent holds a lock in each database, at which DDL waits | Prototyped: 0 of 200 changes missed, 2.1 ms each. It needs a lasting session in every database, which stands in the way of `DROP DATABASE`, and tells no names |
| The agent holds `SHARE` locks on the catalogs | Prototyped: 35 of 50 changes missed once its connection was ended. `ANALYZE` and temporary tables wait too |
| Invalidations in the WAL | Prototyped: they come too late for 158 of 200 |
| Announce everything, with no names | Argued only. A migration that stays open would keep all reads on the primary, and each command would cost a full pass over the catalog |
| The trigger signals a sleeping session of the agent's | Argued only. That session would hold a snapshot |
| **Advisory locks one way, `application_name` the other** | Chosen. One session sees the locks of all databases. The trigger spells out OIDs and names in the keys, and frees them by rolling a subtransaction back. The agent numbers its rounds, so a role cannot forge its answer |

One more lock lasts to the end of the transaction, also if that is prepared. When it goes, the agent reads the objects and ends the announcement. An agent that finds such a lock as it connects announces everything.

## Knowing a proxy's backend

At first the trigger let pass any session with `holdfast.node`, or with `holdfast.announced = all`. Any role can set those, and a proxy logs in as its client would.

| Option | |
|---|---|
| Believe only the startup packet's value | Argued only. `PGOPTIONS` gives that too |
| The agent holds a lock for each backend that it has found in a census | Argued only. A backend that has run DDL is replaced, so nearly every migration would wait as direct DDL does |
| **A hash of the backend's PID and a secret, which the agent gives to proxies and keeps in a file** | Chosen. It costs a `set_config` ahead of DDL, and a missing proof only has the command held. A client can read its backend's proof, which is of use only to a later process with that PID under the same agent |

A role could also hide its command behind a lock of its own with the xid 0. Any repeated key now stands for everything.
The trigger frees its locks by raising an error, which ended a session that had `exit_on_error` on. Its function now turns that off.

## Without an agent

| | The command | Why |
|---|---|---|
| Its session is there and does not answer | Fails after 10 s | The proxies may still have leases |
| It has no session | Goes on after 1 s, with a warning | A live agent reconnects within 50 ms, and no proxy has a lease without one. Failing would also break a restored backup, and a primary whose agent is of an earlier build |

## What it costs

A direct command waits for two of the agent's rounds, and one of the fleet if a proxy uses its database. The agent reads `pg_locks` 40 times a second, and every millisecond while commands keep coming.

`CREATE TABLE` on PostgreSQL 18 as 1+2 with two proxies, on four cores of a machine at a load of 90. Milliseconds: the medians of two alternating runs of 60, or of 15 with pauses of 0.25 s.

| | With the trigger | Without |
|---|---|---|
| Directly, one after another | 13.5, 13.4 | 3.7, 3.2 |
| Directly, after a pause | 24.0, 29.5 | 3.8, 3.5 |
| Through a proxy, where the trigger returns at its second test | 33.9, 38.4 | 34.0, 30.8 |
| Of a temporary table, directly | 4.2, 3.1 | 3.0, 1.8 |

Each command of a transaction pays that, so 1,500 views made by one direct `DO` block took 21 s. An extension's script pays once.

## What it misses

These are left to the check, and to the agent's poll:

- DDL on event triggers, `REASSIGN OWNED`, changes to roles, and writes to a catalog.
- A superuser who has turned `event_triggers` off, or has set `holdfast.node`.
- Indexes, `TRUNCATE`, `GRANT` and `CREATE SCHEMA`, which a proxy does not announce either. A new partition is announced by its own name, and not its parent's.
- [DDL that commits while there is no agent](bugs/ddl-without-an-agent.md).

## Towards a check that runs only when needed

A proxy could skip the check while its database has the trigger and nothing is announced. That needs three things that are not built: the catalog must say whether the trigger is enabled; the commands in the third
point above must be held too, the concurrent ones at `ddl_command_start`; and [reads on replicas](bugs/replica-read-overtaken-by-index.md) need another sign of `TRUNCATE` and `VACUUM FULL`, which fire no trigger.
Until then `ANALYZE` and temporary tables still set the check off. No cache that SQL can ask tells them from other changes to relations.
