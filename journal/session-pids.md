# One PID for a session

## The problem

The driver was given a random number above 2^30, and `pg_backend_pid()` gave the PID of whichever backend ran it. A staged case showed both faults:
A learns its PID, B and then A start slow inserts, and a third session cancels A's PID. By `pg_backend_pid()` it cancelled B. By the driver's number it
cancelled nobody. Nine tests of pgx failed for the second reason, or because a session that terminated itself got 08007 before its FATAL.

## Which number

| Option | Verdict |
|---|---|
| Pin a session once it has seen its backend's PID | Argued only. The driver's number is given at login, before there is a backend, so the two still differ. Pools that ask at connect would pin every session |
| Two kinds of PID: the session's for signals, the backend's in views | Argued only. `pg_locks WHERE pid = $1` is then silently empty, and a PID from `pg_stat_activity` still changes hands before it is signalled |
| Have each backend advertise its session, by a lock or `application_name` | Argued only. It is exact, but every transaction pays, and idle sessions are still missing |
| Replace functions in `pg_catalog`, or put a schema ahead of it | Argued only. It would reach stored code, but the database is no longer stock |
| **The session's number everywhere, by rewriting the statement** | Built |

`pg_backend_pid()` becomes a constant in the text. Lending it as a setting would let sessions share the prepared statement, but nothing can be lent
to a `CALL` that commits, and a constant needs nothing at a replay or an upgrade.

Views become subqueries over a *census*, which the primary's agent gathers from every proxy just before the statement. `jsonb_populate_record` changes only
the PID columns, so one text serves every server version.

## A census is out of date when it is used

A backend may change hands between the census and the statement. A row with W's query under V's PID would have a filter on the query terminate V.
So a backend is given to its owner only if its transaction began before the census did, by the clock of the primary's host, or if it is pinned.
Otherwise the session is shown from its proxy's word, and the backend as nobody's.

Nobody's backends cannot be hidden: they block `DROP DATABASE`, and the usual query terminates whatever it finds. Under their real PIDs that query would have to
fail or hit strangers. They get a third range, PID + 2^29, in which a terminate means "close when free". A real PID of a pooled backend is refused.

## How a signal leaves the server

Its argument is any expression, so the server must compute it. Collecting the PIDs in a setting and reading them afterwards was the first plan. It loses
the signal if the statement then fails, and is too late for `SELECT pg_cancel_backend(x), pg_sleep(10)`. Plain SQL has no `RAISE`, but the signal functions
warn at once about a PID that they do not know. So the stand-in calls the real function with a negative number, and the proxy reads the warning.

A client can raise that warning by itself, so rights checked in the rewritten SQL would be no check. The proxy reads them from the server beforehand, for the
current role and each user in the census, and decides by those.

The argument is often a set, as in `pg_terminate_backend(unnest(pg_blocking_pids(x)))`, which may stand in neither `CASE` nor a scalar subquery. It is
therefore stored with `set_config` inside an array subscript, which also keeps the column's name.

The target's proxy ends the session itself. If a commit may be under way it drops the backend, and the agent's fence, which never signals under the commit's guard,
and the marker decide what the client is told.

A review found a leak in the first version. The census is a bound parameter with every session's query, filtered on the server. But any user may set
`log_parameter_max_length_on_error`, and an error's context then quotes the parameter. A test reproduced it. The context of the proxy's own statements is now dropped.

## Stored code

It cannot be rewritten. Letting a default or trigger take the backend's PID was tempting, since audit tables do this and work under other poolers.
But `DELETE ... WHERE pid = pg_backend_pid()` then silently misses the session's rows, or finds another's. It is refused, with `holdfast.pid` as the
way to the right value and `holdfast.pids = backend` as the way to the old one. The exception is a statement whose stored code also lists processes: it
nearly always compares the two, which is right as long as the whole statement sees backends. Such code can still return a backend's PID; a signal for that is refused.

## Unique numbers

Random 30-bit numbers give 0.75 expected collisions among 40,000 sessions. A slot for each proxy from the keeper would need state that outlives failovers and
upgrades. Instead a proxy draws a block of 16,384, and asks by the same census whether another has drawn it and which of its numbers are alive. Logins
never wait for that. In the few milliseconds before the first answer a collision is possible, at 1 in 13,000 for each login beside 40,000 sessions, and a signal for
a doubled PID is refused. 40,002 sessions on four proxies had 40,002 PIDs.

## Notifications

They carry the backend's PID, and a listener cannot know which of that backend's transactions sent one. The proxy now puts a transaction's notifications between two of its
own, the first with the session's PID. That takes the server's notify lock, which is held across the wait for the standbys. For a trigger that only may notify, this could
serialize commits that never did, so there it is done only if the session listens. Two round trips to the listening backend around each commit were
argued as the other way; they would name only senders on the same proxy.

## What it costs

All on a shared 32-core machine with a load of 40 to 90, PostgreSQL 18, three nodes and four proxies. Differences under about a fifth are noise.

Statements that use none of this pass a few tests of a zero word. `BenchmarkRequest`, the best of 17 runs, in ns a request, with the same allocations:

| | simple | extended | prepared | write |
|---|---|---|---|---|
| Before | 1,094 | 2,248 | 1,464 | 1,391 |
| After | 1,204 | 2,463 | 1,351 | 1,384 |

`pgbench -M prepared`, one client, mean latency. The first column is the same statement with `holdfast.pids = backend`, which is the old path:

| | Old path | 2 sessions | 10,000 | 40,000 |
|---|---|---|---|---|
| `pg_backend_pid()` | 0.07 to 0.13 ms | 0.11 ms | 0.07 ms | 0.08 ms |
| `pg_locks` | 0.2 ms | 3.7 to 5.7 ms | 6.0 ms | 6.0 ms |
| `pg_cancel_backend` | 7 to 9 ms | 13 ms | 41 ms | 172 ms |
| `pg_stat_activity` | 0.2 ms | 5.7 to 8.9 ms | 582 ms | 2,453 ms |

Of the last figure, about 1.1 s is the server merging the rows, 0.4 s the statement reading them, and the rest JSON on its way. That is dear, and is why the view is
refused above 50,000 sessions rather than silently cut short. Rendering the idle sessions' rows in the proxies should save most of the first part; it was not built. Job queues that
read `pg_locks` for every job pay a census each time.

`SELECT pg_notify(...)` from 16 clients ran at 1,755, 2,044 and 2,085 a second, against 2,514, 2,602 and 2,458 for the same call within a function, which is not signed: a fifth less.
