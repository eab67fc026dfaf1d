# Changes to types, found by the backend's check

*Most reads now [compare no rows](own-work.md).*

## The problem

From PostgreSQL 17 each statement that used an enum, a domain, `citext` or a row variable [waited for the agent](bugs/enum-column-slows-every-statement.md), and ran at 0.02 to 0.3 of the direct rate.
The wait covered one danger: a superuser evades the event trigger and gives a domain code that changes the session. The check behind each transaction sees relations, functions and operators, and a domain's change invalidates none of those.
On 15 there was no wait, and that evasion gave a wrong answer.

## Options

| Option | Result |
|---|---|
| [Wait only where the trigger is known to be off](../experiments/type-looks) | Fast, and `domain_changed_with_triggers_turned_off` fails |
| That, and every check reloads a built-in domain's constraints, which PostgreSQL forgets when any constraint changes | 6.7 to 8.1 µs for every transaction of every database. It misses a new default, and a domain that takes another's name |
| Count the scans of `pg_type`'s index | Not built. A statement with no check, such as a lone Parse, can reload the row first |
| Compare the `xmin` of the types' rows | Not built. A `GRANT` would count as a change, and a snapshot from before the change shows the old row |
| **A check of its own for transactions that rest on a domain** | Kept. Others pay nothing, and an enum, which runs no code, is no longer looked at |

The kept check takes the place of the ordinary one. It reloads `information_schema.time_stamp`, and compares a hash of each domain's name, schema and default with the proxy's.

## What decided the details

- `cardinal_number` was the first choice of built-in domain. But a client's own query of `information_schema` reloads it, and would hide the change. `time_stamp` has no constraint to compile either.
- At repeatable read the check's query sees the old row. That row has an `xmax` by then, so there any `xmax` counts as a change. After an `ALTER DOMAIN` that was rolled back, such transactions wait for the agent until `pg_type` is vacuumed.
- Reading `pg_type` locks it, and a lock that an idle block keeps [holds up `REINDEX SYSTEM` and all behind it](event-trigger.md). So a block's earlier checks are the ordinary ones, and this one goes with its `COMMIT`. A block that had already had its check pays one more statement, in the same packet.
- The hash is outside a unit's definition, or a failover from an older agent would look like a change to every domain.

## Numbers

`test/cost`, on 18. Each of these rows had calls to the agent before, and now has none.

| Transaction | Statements added | The same without such types |
|---|---|---|
| A read with an enum and a domain column | 2 | 2 |
| A function with a `%ROWTYPE` variable | 2 | 2 |
| An insert that takes a domain's default | 2 | 2 |
| A block that reads and updates such a table | 4 | 3 |

`domain_changed_unannounced` has three changes in four kinds of transaction. On 15, ea48181 fails its first form.

## What is left

A name stands for all its namesakes, so with a domain in each of 2,000 tenants' schemas a write's check compares 2,000 rows. Resolving names by the search path would end that.
The first form compared two arrays, which is quadratic: a tester found a point read at 62 ms there. It now compares one exclusive or, and reads with over 32 domains check only the constraints.
A superuser who evades the trigger, and renames a domain onto the name of an enum or ahead of another type, is found only by the agent's next poll. From 17 the wait used to cover that.
It takes a direct connection, which is outside the promises.
