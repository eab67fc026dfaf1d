# Which defaults was a backend given?

## The problem

PostgreSQL applies `ALTER ROLE ... SET` and `ALTER DATABASE ... SET` during a login, and a session keeps them for life. A backend is opened later than its
sessions, and gets whatever stands at that moment. That gave two wrong answers.

- **A later session got an earlier backend's defaults**, if they were set and reset around that backend's login. With `SET role` as the default, it ran as the wrong role.
- **An open session got a later backend's.** After `ALTER ROLE web SET search_path = two`, a session from before read `one.t` or `two.t`, by the backend that it drew.
  We had written that into the list of differences, which did not make it right.

There are two questions: how to give a backend the old defaults, and how to know what it was given.

## Giving a backend the old defaults

| Option | Verdict |
|---|---|
| End the old sessions when their backends are gone | Right, but every `ALTER ROLE ... SET` would drop all of an application's connections at the next failover |
| Make the old values session settings, sent at checkout | `RESET`, also within a function, would go to the new defaults |
| Send all of the defaults in every startup packet | The server refuses a privileged name there, and makes FATAL of a bad value that as a default is only a warning |
| **Send in the packet only those that have changed** | Chosen. The packet outranks defaults and is what `RESET` returns to, and until a change nothing differs from before |

These were settled by argument. The lookup returns the defaults themselves, which travel with a session through a live upgrade. A default that has been *added* must be outranked
with the server's own value. The agent's session cannot show that for the names that it sets itself, or that `ALTER ROLE ALL` reaches, so for those it reads `pg_file_settings`, once for each reload.

What the packet cannot do:

| The change | What happens |
|---|---|
| A custom name is added | No backend can unset it. It gets `''`, so that the new value is never shown, and a statement that could tell that from NULL ends its session |
| A privileged setting that only logs or counts, such as `log_min_duration_statement` | The backend has the new value. Only a statement that names the setting ends its session; `pg_settings` shows the backend's. Operators change these on live systems |
| Any other privileged setting, or a module's, whose rights are not known until it is loaded | The class gets no more backends. Its sessions use those that are left, and get FATAL 08006 when there is none or they have queued for 1 s |

## Knowing what it was given

No lookup of rows can tell: none, some, none leaves no row. A login can wait for a lock in the middle of applying its defaults, which is how
`TestDefaultsOfOneBackendsLoginReachNoLaterSession` stages it. Either the backend must tell, or the change must leave a trace.

| Option | Verdict |
|---|---|
| The backend reads `pg_settings` by source | Custom settings such as `app.tenant` are not listed there, and nothing else lists them |
| The startup packet alone | It cannot outrank a name that it does not know |
| The count of rows that the login fetched, or the catalog's insert counter | The first is flushed before any query can read it. The second lags by seconds |
| The agent holds a lock on the catalog during each login | A round trip before every login, it blocks the operator's ALTER, and it does not cover a standby |
| Scan the WAL for a commit that invalidates that catalog | A commit is written before it is visible, by an unbounded time, so the scan has no safe start |
| **The LSNs of the catalog's pages, compared across each backend's login** | Chosen |

These too were settled by argument. We had hoped that returning the defaults would let `pageinspect` go. It does not, for the reason in the first two rows.

The lookup hashes the page LSNs of `pg_db_role_setting` and of its index, with `pageinspect`'s function declared in `pg_temp`. Both are needed. An insert may be under way at the first lookup,
so that only the delete, which does not touch the index, falls between the two. And vacuum can cut the table back to no pages, but never the index. The pages must be read before
the first lookup's snapshot and after the second's. One query can only do the latter, so the agent keeps each reading as the next lookup's "before".

A backend used to serve at once, and was dropped later if it proved doubtful. Now it serves only when the lookup after its login matches the one before, and is otherwise closed.
That deleted all the code that took back what a doubtful backend had told its class. Three things keep the wait short:

- The lookup runs beside the frontier request that a new backend waits for anyway.
- Each class is looked up once a second, so the "before" is at hand and current when a failover comes.
- A new primary's agent makes its first, slow lookup while the standbys connect.

A standby is not dialled until it has replayed what the first lookup saw. It can also show a commit before the primary does, so its backends read the `xmin` of their own rows as well.

## A stream of changes starved every role

The pages change with any role's defaults. With one session altering *another* role in a loop, no backend was ever proven. So when the agent sees two changes within 200 ms, it holds a
share lock on the catalog for 200 ms, and then leaves it alone for as long. Logins do not wait for that lock.

| Sessions that each need a new backend, beside that loop | Their waits |
|---|---|
| Without the lock | 4 of 4 got 53300 after 9.5 s |
| With it | 9 of 9 were served: 15 to 23 ms for seven, 82 ms and 308 ms for the others |

Reading the pages' tuples, to make the trace one role's own, was only argued: pruning erases the keys. One transaction that keeps altering defaults cannot be made to wait, and holds new backends up while it does.

## The isolation level

A class routes `READ ONLY` transactions by the default isolation level that one of its primary's backends told. The server's own level is part of the digest by which sessions share backends,
since a backend is asked only once. A standby's backend does not tell the class, since its configuration may differ.

## What it costs

PostgreSQL 18, three nodes and the load on one 32-core machine that was shared, at a load average near 85. The builds ran in turn, twice each.

| | Before | After |
|---|---|---|
| A statement that needs a new backend, median of 150 | 11.6 and 13.0 ms | 12.8 and 13.4 ms |
| The same, fastest | 7.8 and 8.2 ms | 7.9 and 8.9 ms |
| A client's login, `pgbench -C` | 8.2 and 9.8 ms | 9.3 and 9.1 ms |
| One lookup, `BenchmarkRole` | 1.25 and 1.50 ms | 1.63 and 1.22 ms |
| Longest wait across a failover, 600 writes a second, median of 12 | 186 ms (129 to 323) | 182 ms (123 to 342) |

So a backend's login costs under a millisecond more. The rest is within the noise, which at a failover would hide some tens of milliseconds. Statements on open backends do no more work.
Each proxy makes one more query of the primary a second, for up to 256 classes.
