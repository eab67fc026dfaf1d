# A backend's login is not its client's

PostgreSQL does several things once, at login. Through a pool they happen for each backend instead, at another time. [Defaults](role-defaults.md) are one. These are the others.
All options here were settled by argument, and the results are tested against direct connections.

## Names

A backend logs in by name. With no backend left in a database, nothing stopped its rename, and a session that had opened `live` wrote to what had been `staging`.
A role that was dropped and made again with the same verifier took over its sessions likewise.

| Option | Verdict |
|---|---|
| Keep a backend in each database, so that the rename is refused | A failover drops it, and it costs a backend for each database and proxy |
| Compare the lookups around the login | They go by name too, so a swap that is undone in between is missed |
| **Each new backend reads its own OIDs** | Chosen. It shares the round trip of the backend's first query |

`pg_database` is often revoked on shared servers, so the database's OID is taken from the path of `pg_class`'s file. Catalogs and listeners are now kept by OID as well.
The lookup that each class has once a second ends the idle sessions of a role or database that is gone.

Directly, a session outlives the rename of its role, so lookups go by the role's OID and backends log in under its present name. A database cannot be renamed under a direct session, so there is
nothing to imitate, and its sessions are ended. A role that has lost `LOGIN` or `CONNECT` keeps its backends, but the server admits no more: with none left, its sessions get FATAL 08006.

## Timeouts

Backends log in with `idle_session_timeout = 0`, or the pool's would keep dying. So a role's or the server's timeout did nothing, and a forgotten advisory lock stayed.
Giving backends the real value fails both ways: a busy backend never times out for its idle sessions, and a pinned one would while its session is in a block that only the proxy knows of.

The proxy now keeps the clock. The value is put among the session's startup settings, so that `SET`, `RESET` and `DISCARD ALL` need no new code, and is lent only to a statement that reads it.
A backend that is left with it is reset within 10 ms. A reload reaches open sessions with the next routine lookup.

Checking its siblings found two more. `idle_in_transaction_session_timeout` and `transaction_timeout` never started after a `BEGIN` that the proxy had answered, nor between the reads of a `READ ONLY` block.
The proxy keeps those too, and stands back once a commit is on its way or the block has set its own value.

With a timeout for the whole server every idle session has an expiry, so they are no longer scanned every 10 ms, but when the earliest is due.

## Login triggers

From PostgreSQL 17 a trigger can record a login, refuse it, or set things in its session. It fired for each backend: ten logins left one record, a banned role went on writing,
and one client's `DISCARD ALL` wiped what it had set for the next. It also refused the agent, which stopped failovers.

| Option | Verdict |
|---|---|
| Refuse `CREATE EVENT TRIGGER` | It can be made on the server directly |
| Fire it on a throw-away backend, and pool the rest with `event_triggers = off` | Only a superuser may set that. Granting it lets the client skip the trigger itself |
| Pool backends that log in as a superuser and then become the role | `RESET SESSION AUTHORIZATION` would give a client the superuser |
| Open a backend for each login, and pool it afterwards | Every backend opened for a failover or a queue is one firing too many, and may be refused. What a trigger leaves cannot be listed |
| **A backend of its own for each session** | Chosen. It gets the client's startup packet, and the client gets its notices and its refusal |

`pg_database.dathasloginevt` comes with the lookup, so other databases pay nothing. The module `login_hook` in `session_preload_libraries` is treated alike; only its detection is tested.

A session from before the trigger must not fire it. A superuser's backends log in with triggers off, and the session turns them on again. Any other gets FATAL 08006 when it needs a backend and has none.
For about a second after the trigger is made, a proxy that does not know yet can fire it for a backend, which is then discarded.

The agents' sessions and `pg_rewind` run with `event_triggers = off`. Older servers refuse that name, and an agent under Patroni does not know the version, so its first logins try both ways.

## What it costs

The OIDs are within the [figures for a backend's login](role-defaults.md#what-it-costs). A database with a login trigger loses what the proxy is for: each client's login is also a backend's, about 13 ms there,
its sessions are limited to three quarters of the budget, they read from no replica, and a failover ends them. Other databases' failovers are no slower.
