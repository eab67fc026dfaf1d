# A change of the schema is known by its schema

## The problem

With a schema for each tenant, one tenant's `ALTER TABLE orders` was announced as "orders". Every tenant's statement on `orders` then waited for a
look before and after it ran, was analysed again, and left the replicas. Each look read all the namesakes.
With 200 schemas the bystanders' median went from 1.5 ms to 1,251 ms. With 2,000 a tenth of the load was carried, and one `ALTER` took 932 ms against 19.
A write to a table with a domain also compared the rows of every tenant's domain of that name.

## The rule

A statement comes to an object in one of three ways: by a bare name, by a qualified name, or by another object's reference.
By induction, all that it uses is in a schema on its search path, or one that is named as a qualifier or in a function's `SET search_path`,
or one that a reference enters from another schema. The last three do not depend on the session. So the one analysis that all tenants share notes them
(`effects/leads.go`), and with the session's path they are the statement's *footprint*. A reference within one schema is left out, which is what keeps
the notes short: 2,000 tenants whose tables refer to `public` give one word.

- The footprint has every schema of the path, and not only the one where the name is found. So a new object that hides another is in it.
- It is made only when one of the statement's names has changed, or is a domain's with namesakes. Other work pays nothing.
- An analysis that is outdated for one tenant is still given to the others, since it is an upper bound for what they reach.
- What cannot be bounded is *anywhere*, which is the old behaviour: a computed name or path, a parameter whose type is given by OID, over 256 words.
- A path is not parsed. It leads to any schema whose words it has, as for [the narrowed analysis](../internal/shared/effects/sight.go).

A change keeps its names, and gains their schemas where those are known. A name without any is anywhere. An older proxy or agent ignores the schemas, and so is only slower.

## Options for the statement's side

| Option | Outcome |
|---|---|
| Analyse each text along each path, as is done for harmful namesakes | Not built. 2,000 tenants with 200 texts are 400,000 entries for a cache of 16,384, so a quiet cluster would parse most statements |
| Keep the shared analysis, and narrow it only while a change is under way | Not built. It needs the parser where the relay cannot wait. And each change would still outdate the shared analysis, which takes 3 to 4 ms with 2,000 namesakes |
| A graph of which schema refers to which | Not built. One cascade from a shared table has `public` lead to every tenant, for all statements |
| Notes in the shared analysis | Chosen |

## Options for the change's side

| Option | Outcome |
|---|---|
| The schemas of the DDL's search path | With `tenant7, public` it announces `public.orders`, which is on everybody's path. Used only for the early announcement, less the schemas that lack the name. That one is a hint |
| OIDs alone | A new object has none that a proxy knows, and it is the one that hides another |
| Ask the backend ahead of the commit (`probe.Places`): its locks, and its fresh rows of those names | Chosen. It is in the statement's packet, takes 2.7 ms with 2,000 namesakes, and is sent only if the database has several schemas and already has the name. Above read committed it tells nothing |

The event trigger gives each object's schema as one more entry, which an older agent takes for a name.

## Numbers

PostgreSQL 18, three nodes and two proxies on three to five cores of a busy machine, so trust the ratios. Single runs.
2,000 schemas of ten tables. Ten tenants offer 300 transactions a second, and a migration adds a column elsewhere every 50 ms.

| Step | Bystanders' median, ms | p99, ms | One `ALTER` beside them, ms |
|---|---|---|---|
| Direct, quiet and beside the migration | 0.7, 0.6 | 5.3, 5.9 | 16 |
| Footprints, and looks by schema | 1,509 | 6,346 | 150 |
| No poll in a look during a migration, and a cheaper sum of the schemas (3.6 ms to 1.2) | 45 | 431 | 119 |
| The agent learns from the log what has changed, and many namesakes are followed off the loop | 4.7 | 43 | 60 |
| The same build, quiet | 1.6 | 24 | |

Two more runs had prepared statements. Their p99 was 39 and 21 ms when quiet, 39 and 44 ms beside that migration, and 114 and 55 ms beside one on a direct connection.

With 200 schemas, in `tenants_migration_stalls_the_others`, the median is 6.9 ms against 1.2 directly.

| 300 statements, s | Direct | Through a proxy | Ratio |
|---|---|---|---|
| `ADD COLUMN` among 2,000 tenants, one transaction | 5.4 | 4.6 | 0.9 |
| The same, a transaction each | 5.0 | 13.9 | 2.8 |
| New tables, columns, indexes, keys and comments in one schema, one transaction | 3.2 | 1.3 | 0.4 |
| The same, a transaction each | 4.1 | 6.9 | 1.7 |

The direct figures include the event trigger's wait for the agent, which is most of them.

## Wrong guesses

- That footprints would be enough. They removed the looks for the announcement, but each backend's check still finds the commit's invalidation,
  and each look for that began with a poll of 15 ms, which scans `pg_type`.
- That a schema's new name needs no care, since it is announced as everything. The backend is asked for names in that case,
  and a lock on one namesake would then have placed them all. `probe.Places` lists such schemas too.

## What is left

- After a commit of DDL, each backend's next statement makes one call to the agent, or shares one: its check cannot tell whose table was invalidated.
  A relation's entry in the map of file numbers is dropped only by its own invalidation, so a check could ask for those of `Footprint.Relations`.
  That would miss views, and an unannounced table that hides another.
- A transaction with one statement of DDL pays for three rounds of the fleet and a look, at 2 to 7 ms each. Its client could be answered before the last round,
  as a direct one is. That was not done: indexes, rights and enum labels are not announced, so the client's next statement through another proxy could miss them.
