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
