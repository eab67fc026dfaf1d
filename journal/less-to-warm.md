# Less to warm

## Problem

Warming a server costs backends times statement variants, and on [an application's traffic](application-traffic.md) the primary never got warm. It planned nearly every
statement that it ran, also for drivers that prepare. We counted calls and plans with `pg_stat_statements`, which a busy machine does not disturb, and found four causes.

| Cause | Change |
|---|---|
| A request that only prepares and describes a statement was not a read, so it went to the primary. Each session sends one for each text, and lib/pq one for each query | It is a read if its statements are. Replicas serve it under the same proof of freshness |
| A client's Parse closed the backend's shared statement and made it again. PostgreSQL plans a statement five times before it keeps a plan, so with many sessions none was ever kept | If the backend has it, the Parse goes to the unnamed statement. The shared one is used once the columns are known to be the same |
| A text had a copy for each time zone and each role | They are left out where they cannot matter |
| The proxy's own statements were planned again whenever a backend changed its search path | They have a copy for each path |

We had started from the third, and found the first only by asking why a read should need the primary at all. For the primary it is the largest.

## When a zone or a role cannot matter

| | It stays in the statement's name if | Because |
|---|---|---|
| Time zone, date and interval style | A string constant has a digit, or a word such as `today` | Constants are read at Parse. Parameters are read at Bind, under the session's own settings |
| Role | A policy applies, or a schema has the role's name | Only for speed: the server would notice, and plan again at each change |
| Both | It may call a function in SQL, or one labelled IMMUTABLE, or names something unknown | The planner inlines or folds those, with the constants of that zone and the privileges of that role, and does not notice a change |
| Both | The proxy answered its Parse by itself | No server has checked that this role may use the schema |

A trigger in PL/pgSQL is no part of the plan, so the usual `updated_at` trigger does not prevent sharing. If a function is later replaced by one that can be inlined, the statement gets a copy of its own again.

Search paths still count. Two paths that lead to the same tables would do, but the server compares the paths, and would plan again at each change.

## What each gains

The `app` mix with only the driver that prepares, 700 operations a second by 1,000 sessions, one proxy with 30 backends, PostgreSQL 18 as 1+2. 15 s after 20 s of warm-up. Each row lacks one change.
One run each, on a shared machine: the counts hold, but the last three rows were slowed by others and opened more backends, which adds plans. Times are left out.

| For each operation | Transactions on the primary, the agent's included | Plans of clients' statements: primary, standbys | Plans of the proxy's own: primary, standbys | Backends opened |
|---|---|---|---|---|
| All four | 1.18 | 0.44 of 0.49, 0.76 of 1.00 | 0.20, 0.67 | 6 |
| Preparing on the primary | **2.31** | 0.49 of 0.52, 0.82 of 1.07 | 0.31, 0.55 | 11 |
| A Parse replaces the shared statement | 1.15 | **0.43 of 0.44, 0.83 of 0.98** | 0.38, 0.67 | 69 |
| A copy for each zone and role | 1.18 | **0.47 of 0.47, 0.98 of 1.02** | 0.31, 0.66 | 34 |
| One copy of the proxy's statements | 1.16 | 0.41 of 0.47, 0.76 of 0.98 | **0.58, 0.93** | 17 |

So the first change halves the primary's transactions, and the last removes two thirds of its own planning. The middle two need each other, and a longer run than this: 35 s gives each backend
only a few calls of most texts. A quarter of the reads used a kept plan, where almost none did with a copy for each zone.

On separate machines, the build with these and the other changes of its day spent 5% of the primary's CPU in parsing, against 11% before, in one run each.

## Five errors for each insert

The primary's log had 10,000 errors in 30 s, at 150 writes a second. An analysis holds for every search path, so an insert into `orders` may draw on any tenant's sequence. The proxy read
`currval` of each after the commit, and all but one fail. It now reads those whose schema is in the session's path or in the text, and those of which the session has a value, which must not go stale.
A transaction that changes the path reads them all. In the test, 40 inserts over five schemas log no error.

| Option | |
|---|---|
| Let the server resolve the name, with `to_regclass` | After the commit, a `SET LOCAL search_path` is gone. Argued |
| Ask `pg_locks` which sequences were used | Exact, but it takes every lock of the lock manager. Argued |

The price is an explicit 55000 from `currval`, for a sequence that only stored code names and that has a namesake in the path. Beyond 64 tenants that was so already.

## A warm copy can mean something else

We had assumed that equal columns make two parses equal. But PostgreSQL parses a statement again only when something that it *found* has changed. A new overload, a table earlier in the path,
a renamed enum label or a type that was made again leaves it as it was. Of twelve such scenes, run directly and through a proxy, five gave a fresh statement the old meaning before this work, at least on
some backends. Once a Parse no longer replaced the copy, eight did, and for good. One wrote to the table that the session's own temporary table hid.

| Option | |
|---|---|
| The catalog's generation in the statement's name | Only argued. Sessions of different ages would never share again |
| Parse every copy again after a change | Only argued. It costs every plan, also where nobody prepares anything |
| **A copy serves only statements that are no newer than its catalog** | One of the twelve is left, a `regrole` constant, since roles are in no database's catalog |

A replica's copy counts as having only the changes that every replica had replayed. A session that may have objects of its own shares nothing that it prepares then.
After a change or a failover, each backend so loses one plan for each text that a client prepares again. We did not time that.

## What is left

- **The proxy's own statements are still planned more than once.** One with parameters is planned five times on each backend and path, as any other. Only `plan_cache_mode` would stop that, and it would apply to the client's statements too.
- **An unnamed statement is parsed twice** if it is described in one request and run in the next, on another backend.
- **Describing the shared statement in place of a new Parse** would save that parse. Not built: a server that analyses a statement again keeps its old parameter types, so the answer can differ from a fresh one's.
- **Giving unnamed statements shared names** would let them keep plans. Not built: they would get generic plans, which their authors may have avoided on purpose.
