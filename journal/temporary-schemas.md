# Backends that have a temporary schema

**Decision.** Such a backend is set apart for sessions that have a temporary schema, or whose transaction begins by making one. They get it scrubbed.
Only for temporary functions, and only past 32 backends and then one a second, does it stay shared. A call that could tell then moves, or is refused. A lookup of objects that only compares it runs.

## The problem

A server process keeps its temporary schema for life, unless the transaction that made it is rolled back. That cost us twice:

- After a temporary function the backend served anybody, and `pg_my_temp_schema()`, `pg_is_other_temp_schema()` and `current_schemas(true)` showed the empty schema.
  The analysis told the queries that "only compare" it from those that show it, and [each list missed a form](bugs/temporary-schema-of-another.md).
- After a temporary table the backend served nobody else. Sessions that make one and leave ran at [the rate of replacements](replacing-backends.md), which [failed pgx's timed tests](bugs/pgx-timers-beside-their-neighbours.md).

## Options

| Option | Result |
|---|---|
| A longer list of queries | Had failed twice |
| Stand-ins for the three functions | Only argued. It needs no change to the pool, but cannot reach views, functions or `DO` |
| Always set the backend apart | Only argued for temporary functions. Sequelize makes one in the middle of a block, where the transaction cannot move, so each session's first costs a login. The drill's `app` mix has 40,000 such sessions, and a login costs the primary as much as hundreds of statements |
| Move the block when it comes to the function | Its reads would run again, and a changed row would give 40001 with no fault |
| **Set it apart, with a bound on the rate for temporary functions** | Exact, except under such a load. There a call of the three is refused if it cannot move, unless it is only compared |
| The same, with no exception for comparisons | Built first. pgjdbc's lookup of a type after a write got 55000 in 85 of 120 blocks, and an application cannot move that query. Case: `driver_lookup_beside_sequelize` |

Temporary tables have no such bound. They already cost a login each, and drivers that make them also send `current_schemas(true)` in the middle of a transaction.

## What an earlier session could leave

| What | Remedy |
|---|---|
| Its tables | `DISCARD TEMP` when it ends, so that they go as soon as they would directly. One that ends within a transaction has its backend closed, as before |
| Settings, statements, sequence values | The scrub |
| Plans. The server parses all statements again for a process's first temporary table, and never for a later one | `DISCARD PLANS` ahead of a session's first DDL there |
| A variable's type, taken from a temporary table by `%TYPE` or as an array | The backend serves no other session. A whole row's type is looked up again by the server |
| Code that a temporary view, trigger, default or type leads to, free text, and objects that only the search path made temporary | The same |
| `temp_buffers` | The same if it was set. A later session that sets it after its own first table may get 22023 a little sooner than directly |

Whether there is a schema at all is the server's word, in the column of the epilogue that already asked for temporary objects.

**Wrong guesses.** That `Statement.Declares` had every type of a variable: it has only those in the catalog, and the new case found a function that kept `integer` from an earlier session's table.
That `Unread` meant unknown code: any use of a temporary table has it, so at first no backend was reused.

`current_schema()` makes a temporary schema under a search path that begins with `pg_temp`. For `SET LOCAL` and a function's `SET` clause, [the epilogue asks](unseen-state.md#fixed).

Past the bound, a comparison runs only if it [is shown to be a lookup of objects](last-wrong-answers.md#anothers-temporary-schema).

**Left.** A session whose first temporary table comes late in a transaction still costs a login, as does one that goes on after a `DROP` or `ALTER` within a transaction.

## Measured

`experiments/temporary-schemas/rates.py`: 8 clients of `pgbench` for 10 s, one proxy, PostgreSQL 18 as 1+2, all on four cores of a busy machine. One run each.
A new session costs `pgbench` itself a SCRAM exchange, which bounds those rows at 120 to 190 a second.

| Transactions a second, and backends opened | ea48181 | Now |
|---|---|---|
| A new session makes a table | 30, 308 | 120, 10 |
| The same, and calls a function | 30, 308 | 111, 10 |
| The same, late in a block | 30, 307 | 31, 324 |
| `findOrCreate`, lasting sessions | 328, 8 | 390, 8 |
| `findOrCreate`, new sessions | 132, 8 | 147, 41 |
| `findOrCreate` in 1 of 10 new sessions | 183, 8 | 172, 43 |

The rates of the last three differ by less than the machine's noise. Their 33 further backends are the burst, which is paid once.
