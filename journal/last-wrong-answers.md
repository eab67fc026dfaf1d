# Wrong answers that still had a fix to try

**Decision.** Each got a rule that only a transaction with the rare thing in it pays for. [The earlier rules](unseen-state.md#tried-and-not-kept) had been declined for their cost, or were not tried.

## A seed by a computed name

`watch-name` treated the statement as free text, and most of its 1 ms was the listing of `pg_settings` that finds a `LOAD`. A `set_config` loads nothing, so only the seed is compared now.
The backend gets a seed ahead of the statement. It is sampled at the end of that request, before the commit and in the epilogue, with no further round trip.
A bound name, as PostgREST sends, is read by the proxy and costs nothing. Nor does a name that begins with a constant, such as `'app.' || key`.

**Wrong guess.** That a seed could be sent whenever the backend had not yet confirmed one. In a pipeline the second such statement then replaced the seed that the first had set. One is now sent again only after an error.

## A seed by C code

The same comparison follows a trigger, operator, cast or stable function of an unknown library. Known extensions have no such trait, so nothing is sent for them.
A setting that only such code reads was still lost: no SQL lists it, and `pin-c` pinned each session that wrote through an unknown trigger. [One with a constant name](c-code-and-settings.md) is now kept.

## Code that no catalog has

`refuse-cut` failed migrations. Now the Query is sent whole. Once a session's DDL spells `current_query`, or a function that leads to it, each statement that could meet that object is analysed as if it called the function,
until the transaction ends or the session's temporary objects are gone. The same holds for later statements of the DDL's own Query. All the rules for a committed trigger then apply, and the migration that had got 0A000 runs.
The price is that such a migration's Query with a write and a `COMMIT` gets 08007 at a failover. If the new trigger is deferrable, a `COMMIT` among other statements of a later Query is refused, as for a committed one.

## `EXECUTE` among other statements

It had been argued that such a Query would count as unknown code, and pin its session. It does not if the texts of the prepared statements are analysed with it, as one piece of code in which `EXECUTE` adds nothing.
That is done only if one of them may call `current_query()`. The backend is given each statement first. A Query that also has `PREPARE` or `DEALLOCATE` does count as unknown code.
In a failed block the backend can be given nothing, so `ROLLBACK; EXECUTE ...` gets 0A000 there.
A statement that is no longer valid fails the Query before any of it has run.

**Wrong guesses.** That the backend could be given them in the Query's own transaction: `BEGIN ISOLATION LEVEL ...` then got 25001. And that a `Sync` between would do: the case hung. They now go in a block of their own.

## Another's temporary schema

A comparison with `pg_my_temp_schema()` or `current_schemas(true)` was let through unless it matched a list of forms that keep an empty schema's row. That list had missed forms three times.
It is now the other way round. The other side must be a column in which the catalogs give a schema, and each read of `pg_namespace` must be tied by `oid` to the schema of an object, in a way that drops its other rows.
Any other query moves to another backend, or gets 55000 where it cannot. That happens only past [the bound](temporary-schemas.md) on backends that are set apart.
At first columns went by their names alone, so `(SELECT 0::oid) t` was believed. To follow aliases has no end, since casts, `CASE` and `UNION` all name columns.
So the column must be qualified by a catalog's alias, or the statement must read nothing but catalogs. A table counts as one by its schema, or by the prefix `pg_` if it has none.

## A lost block's hidden setting

A name outlasts a rollback, and only the epilogue asked for those that hidden code had made. To doubt every name after a loss had been argued against, since each trigger that tests one would get 55000.
Now a request that runs such code in a block ends with one more statement, in the same round trip. It asks for the names that something reads and the session lacks, and is left out if there are none.
After a loss those are exact, and a read of any other name is refused, as it is after a commit. Only behind a statement that has failed can nothing be asked, so if that block is lost before its `ROLLBACK` the known names are doubted.

## Stand-ins: tried, and not kept

A statement with `pg_backend_pid()`, or with a `currval` that its backend lacks, has the right result only if its text is changed. No SQL gives a backend another PID, a `currval` without `setval`, or another `current_query()`.
So it can only be refused. [That rule](../experiments/unseen-state/refuse-stand-ins.patch) was built again, and fails `audited_insert_loses_currval`:
an insert of a parent and then of an audited child with `currval` gets 0A000 whenever another session has taken the backend between them. The rows are right without it, and only the stored text differs.
[The earlier options](bugs/audit-trigger-stores-another-query.md) are on record too, and why the refusal was later kept after all.
