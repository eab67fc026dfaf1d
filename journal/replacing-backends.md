# How fast backends are replaced

**Decision.** A user and database may have 20 backends a second replaced, and a proxy 40, after a burst of five seconds' worth. Beyond that only the requests that cause it wait. A read by a computed name in the client's text causes none.

## The problem

A backend cannot forget a custom setting's name. A read by a computed name counted as a read of every name that the backend knew, so a session that lacked any had a warm backend closed for it, and the next session spoilt the new one. At 40,000 sessions and 20,000 operations a second, clients waited 37 to 39 s across a crash, where commit 3599dc4 had cost them 0.6 to 1.9 s. The drill read only constant names, and so missed it.

Such a request was also *urgent*, like a replay. While one waited, its line stacked nothing, and opened backends without the ceiling that protects a new primary.

## What needs no other backend

| Change | Gain by itself |
|---|---|
| A computed name within `nullif(..., '')` or `coalesce(..., '')` counts as no read | 6,300 to 26,500 transactions a second in a prototype, for 128 sessions with their own choice of seven settings |
| The call is rewritten to give NULL for a list of names, which is lent to the statement | 6,400 to 25,500 for the same without `nullif` |
| A function's test for a value, as in `IF current_setting('app.busy', true) = 'on'`, counts as no read | A trigger that tests and sets such a flag had cost each new session a backend, which the limit would have held to 20 a second |
| The constant start of a computed name limits what it can read | Not measured. It also serves functions |

The prototype put the name in a subquery, which fails for an aggregate, a set or a grouped expression. Removing it from a `jsonb` array computes it once and in place. Its other mistake was to hide every name that the session lacked: one that the server's configuration gives a value is not NULL for anybody. So only empty names are hidden, and none that a configuration file leaves empty.
The list is made beforehand. A statement that may set something, a cursor and a portal that may be resumed therefore still move, as do functions, policies and SQL's `EXECUTE`.

## What still does

| Option | Result |
|---|---|
| Limit all logins | Only argued. Everyone would wait for the backends that one application had closed |
| Limit the closing of backends for picky requests | That leaves temporary tables, which use a backend up without asking |
| **One allowance for both. Picky requests wait in a queue of their own, and a shape that keeps leaving backends unfit is passed while the allowance is spent** | In the pool's tests, other work waits at most 20 ms beside 1,000 such requests a second |

A limit alone would hold readers that share one need to 20 a second too, since the next ordinary session spoils their backend. So up to a quarter of a line is kept from sessions that would, and only that quarter turns over. Our first version did not count logins under way as kept, and closed 13 of 32 warm backends in 20 s.

A backend that had compiled a function with another tenant's types was closed whenever a session met it. That session is now picky instead, so two tenants keep a backend each.

## Measured

128 sessions of `pgbench` with their own choice of seven settings, of whose requests one in ten counts them by computed names. One proxy, 32 backends, PostgreSQL 18 as 1+2, all on four cores of a busy machine. One run of 5 s each after 4 s, so only the large differences mean anything.

| | 72a1acf: a second, backends opened | Now |
|---|---|---|
| Within `nullif` | 6,049, 607 | 20,085, 0 |
| Without | 3,706, 470 | 9,411, 7, none of them for a setting |

## What it costs

An application that needs a new backend for every request, as one does that connects and makes a temporary table each time, runs at 20 requests a second on each proxy. A request whose text does not show it is held back only if, of its shape, one in 16 uses a backend up. Rarer ones draw on the allowance, but do not wait for it.

On a quiet 32-core machine, three alternating runs of 3 s: 11,146 (10,757-12,243) a second with `nullif` on commit 72a1acf and 31,977 (29,513-32,120) on b12ae56; without it, 11,269 (10,475-12,161) and 29,207 (28,524-29,998).
The former opened 574 to 672 backends in a run, and the latter 0 to 3, none for a setting.

## Backends that nobody could use

In `experiments/safety-costs/run.sh`, blocks that write ran at 0.69 to 0.77 of commit 72a1acf's rate. Our first guess was [the rounds](rounds.md), and was wrong: commits 6e53935 and eb93683, before and after them, gave 4,021 and 3,856 blocks a second.
On a new cluster the same blocks lose about 10%, with the proxy's core the limit in both builds.

The script runs a load in which half of the sessions make `app.tenant` before it runs the blocks, whose sessions lack that name. The pool replaced backends only until the picky queue moved.
The rest still knew the name, and so stayed idle for ever. Each block was given one of those first, left it, and queued again as picky, where nobody follows a commit.

A backend is now replaced once 32 requests in a row have left it unused, over at least 250 ms, while half of the allowance is left. Counts for the script's two runs of blocks, of 3 s each on four busy cores:

| | Blocks | Moves | Commits followed | Backends opened |
|---|---|---|---|---|
| 72a1acf | 14,900 | 132 | 12,390 | 48 |
| 58f7389 | 18,300 | 15,546 | 0 | 37 |
| With that rule | 16,800 | 224 | 14,303 | 49 |

Those cores were too busy for the rates to mean anything. The 10% on a new cluster is another matter, and this rule does not touch it.

## The figures of the release before

From `docs/performance.md`, for the record:

| Transactions a second | Commit 3599dc4 | Commit aa9f4a7 | Ratio |
|---|---|---|---|
| Point reads | 34,263 (33,998-36,486) | 33,908 (32,976-34,402) | 0.99 |
| The same through a function | 35,629 (34,781-36,885) | 19,327 (18,860-19,368) | 0.54 |
| `READ ONLY` blocks | 7,520 (7,484-8,235) | 7,417 (7,149-7,443) | 0.99 |
| Reads of a custom setting that only some sessions make | 27,541 (26,800-30,056) | 25,045 (24,491-25,836) | 0.91 |
| Single updates | 18,290 (16,105-18,885) | 17,649 (15,517-18,128) | 0.96 |
| The same with a trigger | 17,813 (17,726-18,860) | 10,310 (9,041-10,513) | 0.58 |
| Blocks of an update and a read | 6,409 (6,371-6,604) | 5,967 (5,551-6,286) | 0.93 |
| The same, as simple queries | 6,747 (6,427-6,838) | 6,104 (5,524-6,147) | 0.90 |
| Blocks with `RETURNING id` | 9,216 (9,090-9,907) | 8,996 (7,639-9,437) | 0.98 |
| The same, as simple queries | 9,219 (8,727-10,535) | 8,964 (8,114-9,356) | 0.97 |
| The same, prepared, by a role that may not read the sequence | 9,109 (7,877-9,901) | 5,533 (4,893-5,753) | 0.61 |
| A read and then an update | 11,062 (10,375-11,331) | 10,887 (10,099-11,581) | 0.98 |
| Longest wait in a crash, ms | 145 (105-155) | 123 (102-208) | 0.85 |
| Until the crashed node streams again, ms | 3,408 (883-3,836) | 1,181 (1,105-2,101) | 0.35 |
