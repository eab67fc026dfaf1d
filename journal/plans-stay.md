# Plans stay

**Decision.** Code that the analysis has read in full is followed by no scrub. Plans are discarded just before code runs, and only if that code can show how the session differs from whoever had them made.

## The problem

After any function or trigger, the next session got a prelude of nine statements, one of them `DISCARD PLANS`. That also drops the plans of the clients' statements and of the proxy's own. It was 1,249 of the 2,010 µs that an ORM's block cost its backend.

## What a plan can hold

| | How it gets there |
|---|---|
| The time | The constant `'now'` is read when a function's statement is first parsed |
| The time zone and the styles | So is any other constant of a date, a time or an interval |
| Anything at all | A call of an `IMMUTABLE` function with constant arguments is folded, whether or not the label is true |
| Output and planner settings | Casts to text are folded too, and an index is chosen |
| Rights | `USAGE` on a schema, and `EXECUTE` on a function that is inlined, are checked only then |

The server itself plans again for another search path, and under row security for another role.

## Options

| Option | Result |
|---|---|
| Keep the scrub, and discard only if the sessions' settings differ | Prototyped: 2.1 to 3.2 times the rate. Its first version gave one session's `'now'` to seven others and passed every test. Sessions in different time zones still paid, as did any transaction with a `SET LOCAL` |
| Decide at checkout | Only argued. The proxy does not know then what a block will run, so sessions that run no code would pay too |
| **Decide at each statement that runs code, for four aspects apart** | Built. A value from `SET LOCAL` or `set_config` is known by what is bound to it, or by the statement's text, so equal transactions share their plans |

`TestNoPlanKeepsAnythingOfAnotherSession` was written first. It has 22 expressions, each in a function, an inlined function and a trigger, and six ways to have a setting. It fails on a build that never discards.

The scrub guarded against two things that no analysis can see: dynamic SQL, which is still scrubbed after, and a function that has just been replaced. [The schema check](direct-changes.md) now finds the latter before the backend is given up.
A catalog from an agent of an earlier build does not tell of `SET` clauses, so under one all code counts as unread.

## What it gains

`go run ./bench`, PostgreSQL 18 as 1+2, all on four cores of a busy machine. The primary's µs for each transaction, agent included: the median and range of three alternating runs of 1 s.

| | Direct | Commit 13b4a85 | With this change alone |
|---|---|---|---|
| An ORM's block with an id and a trigger | 537 (505-549) | 1,474 (1,349-1,602) | 789 (707-869) |
| A function that updates a row | 139 (134-141) | 342 (256-365) | 149 (140-166) |
| An update with a trigger | 116 (88-153) | 330 (239-366) | 146 (110-166) |
| A read through a function, on the standbys | | 155 (152-177) | 49 (42-52) |
| Row security by a setting | 359 (324-380) | 477 (439-541) | 552 (458-571) |
| A job queue | 901 (826-1,255) | 957 (891-1,335) | 928 (842-1,167) |

The last two run no code, and show the noise.

## What is left

- Under a queue, the next session takes whichever backend comes free. Sessions that differ in an aspect which their code shows then still pay.
- Dynamic SQL is still followed by the scrub. It keeps its statements and plans only if it splices no free text.
- A direct `REVOKE` of `USAGE` on `public` was heeded at once in six of six tries, with the event trigger. Without that it may be as late as the agent's poll.

## What the first version missed

| Wrong answer | Now |
|---|---|
| The plan of `r.id` holds the type of a record's field, so a session whose record had another got 42804 | Code with a cursor, or a `record` that is not [filled by one query](own-work.md), shares no plans |
| `nextval('priv.s')` checks `USAGE` only when it is parsed | A constant with a dot counts as naming a schema |
| `statement_timestamp()` in an `IMMUTABLE` function passed for pure, as it is not volatile | Only listed built-in functions are pure |
| `set_config` with a variable that is true or NULL passed for local, and the setting reached the next session (`optional_word_leaks_role`) | Code that changes any setting is followed by the scrub |

[Three more](bugs/shared-code-keeps-anothers.md) were found later. The figures above are from before these changes.

## Temporary functions

Sequelize's `findOrCreate` makes, calls and drops a function in `pg_temp`. That counted as a temporary table, so each call cost a login. But a call must say `pg_temp`, so such a function gives no name another meaning, and its plans go with it.
The backend now stays in the pool. A later session's first temporary table there is preceded by `DISCARD PLANS`, as the server parses statements again only for a connection's first temporary object. PL/pgSQL never frees a compiled function, so the backend is replaced after 1,000.

With one such call in 100 requests, the primary's µs went from 279 (255-286) to 176 (124-240), against 126 directly. Each call still sets off every backend's schema check.

## Migrations

A transaction of DDL waited 38 ms between its `BEGIN` and the next, 30 of them after its commit, when the agent made a full pass over the catalog. While DDL keeps coming, the agent now reads only the named objects, as it does in a large catalog, with prepared queries. That leaves 22 ms in one trace:
two rounds of the fleet of 4 to 5 ms each, and two readings. In the benchmark, four such transactions went from 7.6 (6.6-7.7) to 8.7 (7.7-11.4) a second, against 32 directly.

## Unread settings

A read on a replica is given only the custom settings that it or an object of the database reads. If it meets a definition that reads another, it runs again, which a write cannot always do. A prototype gained 24,900 to 34,200 reads a second; this was not measured again.
