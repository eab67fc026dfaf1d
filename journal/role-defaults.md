# Which defaults was a backend given?

## The problem

PostgreSQL applies `ALTER ROLE ... SET` and `ALTER DATABASE ... SET` during a login. A session's own lookup gives a digest
of those defaults, and sessions with one digest share backends. But a backend is opened later, and gets whatever stands at that moment.
If a default is set and then reset, the catalog is as it was, and the backend from in between serves sessions that log in afterwards.
With `SET role` as the default, they run as the wrong role.

Two earlier fixes narrowed it: the digest includes each row's `xmin`, and each new backend has its role looked up. That left a change
undone between the backend's login and that lookup, which we took for one round trip. It is longer in two ways. A login can wait for a lock
in the middle of applying its defaults, which is how `TestDefaultsOfOneBackendsLoginReachNoLaterSession` fails the old code every time.
And a standby that lags shows the time in between for as long as it lags, while the lookup asks the primary.

## Options

No lookup of rows can help: none, some, none leaves no row. Either the backend must tell, or the change must leave a trace.

| Option | Verdict |
|---|---|
| The backend reads `pg_settings` by source | Custom settings such as `app.tenant` are not listed there, and nothing else lists them |
| Give the class's defaults in the startup packet, which outranks them | It cannot outrank a name that it does not know |
| The count of rows that the login fetched, or the catalog's insert counter | The first is flushed before any query can read it. The second lags by seconds |
| The agent holds a lock on the catalog during each login | A round trip before every login, it blocks the operator's ALTER, and it does not cover a standby |
| Scan the WAL for a commit that invalidates that catalog | A commit is written before it is visible, by an unbounded time, so the scan has no safe start |
| The LSNs of the catalog's pages, as part of the digest | Sound, but one role's change would split the pools of every other |
| **Those LSNs, compared across each backend's login** | Chosen |

These were settled by argument. The lookup hashes the page LSNs of `pg_db_role_setting` and of its index, with `pageinspect`'s
function declared in `pg_temp`. Both are needed. An insert may be under way at the first lookup, so that only the delete, which does not touch
the index, falls between the two. And vacuum can cut the table back to no pages, but never the index.

A backend notes the hash that its class knew before the dial. The lookup after its login proves it if the hash is the same. A session that
logs in with another hash drops the class's unproven backends. Nothing waits, so a failover is no slower, and a change to some other role costs
only the backends opened across it. A standby is not dialled until it has replayed what the class's lookup saw.

The pages must be read before the first lookup's snapshot and after the second's. One query can only do the latter, so the agent keeps each
reading as the next lookup's "before".

## What else a backend tells

Dropping the backend was not enough. A class keeps two things that one of its backends said: the parameters with which new clients are greeted, and the default isolation
level, by which a `READ ONLY` transaction may run as separate reads. With `read committed` as the default in between, a later session at repeatable read saw another's insert in the middle
of its transaction. Both now name the backend that they came from, and a login that doubts it discards them. Until another backend tells, the level is taken to be repeatable read, which costs only the replicas' help.

The same wrong answer had two more causes, both in 0.1.0. A reload changes the level of open backends, which are asked only once, so the primary's level is now part of the digest.
And `ALTER SYSTEM` reaches one server, so a standby's backend no longer tells the class its level.

## What it costs

A second contrib module. Without it the hash is constant, the old window is back, and `holdfast check` warns. The same holds behind an agent
of 0.1.0. A lookup reads every page of that catalog, which is three pages for up to some seventy defaults. A session that is already open can still be
given newer defaults with a new backend, as `docs/compatibility.md` says.
