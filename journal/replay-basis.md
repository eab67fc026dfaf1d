# One owner for whether a transaction may be replayed

**Decision.** `replay.Basis` records what the first run depended on, and every refusal is a typed `replay.Cause`. At first any change to the database's schema barred the replay of a write, as told below. [That has since been narrowed](narrower-refusals.md).

## The problem

Equal replies do not show that a write stored the same. We had compared the names that each statement uses with the catalog, and patched that rule for search paths, grants, enum labels, collations and operators, in some 300 lines.
Testers still found more: a name in a `regclass` value, which can be a parameter, and PostgreSQL's own text search configurations. No analysis of the text can find those.
The decision was also spread over two functions, eight flags and thirteen English strings.

## How to know of a change

| Option | Result |
|---|---|
| Invalidations in the commit records | All seven kinds of DDL that were tried had them, but so do `ANALYZE` and temporary tables, and `pg_walinspect` does not give their database. The scan would also have to describe all WAL since the first write, while the fleet waits |
| A WAL message from the event trigger | Only argued. The same scan, and it misses roles and a trigger that has been removed |
| The count of announcements | Only argued. `DROP TABLE` of a temporary table is announced too, and so is DDL that is rolled back |
| Add the types of columns and parameters to the analysis | Only argued. One more patch, and `to_regclass` of a stored text would escape it |
| **The version of the proxy's copy of the catalog** | It moves only when a lasting object differs, and needs no query. A new primary is asked about the changes that were under way |

The copy gained the names of indexes, and one sum of PostgreSQL's own text search objects.

We first compared the copy's whole version. That also moves with what is known of the server's libraries, which included an agent's own temporary function. So in the database `postgres` a failover
sometimes barred every replay. `Analyzer.Definitions` now counts only objects.

## What it costs

No statement. The price is in rescues: a transaction that is open across both a failover and unrelated DDL in its database, such as a new tenant's schema, now gets 40001. Tests had held that it was replayed.
A transaction that has only read, or has yet to be answered for its write, is not affected. While agents of commit 72a1acf and later ones run together their catalogs differ, so a crash that goes from one to the other bars every such replay.

So this rule rescues fewer ordinary transactions than commit 72a1acf did. `TestClientsWorkAcrossAFailover` showed it: 11 of its 13 drivers got 40001, on PostgreSQL 15 and 18, because others made tables while their blocks were open.
We [eased that test](loosened-tests.md) and left the product as it is. All drivers now finish that DDL first.

We considered exempting new objects whose names are nowhere in the journal, and did not build it. A name can be computed, escaped or read from a row, as in `to_regclass('t' || n)`, so the search is not sound.
Nor would it be enough, since Django's migrations also alter tables. A sound rule must prove that a transaction looks up no name as it runs, in its columns' types, defaults, checks and functions too, and only then compare the objects that it names.

Without DDL we saw no loss. In one run each of `drill --engine postgres --mix busy --rate 0 --failovers 6 --faults crash-primary`, on a shared machine, commit 72a1acf rescued 200 of 205 open transactions and this rule 196 of 199.

## Settings

The backend's hash of twenty settings at the first write stays, since it is right even in the moment before an agent has noticed a reload. It cannot list custom settings, and a block's own value can hide the server's from it.
So the agent reads the configuration whenever a sample shows a new `pg_conf_load_time()`, and sends a hash of each setting with the catalog. Nothing is recorded for a statement: during a replay, each is held against the names that have changed.

One digest of all settings would have been simpler. But a custom setting that differs between nodes on purpose, such as a node's name, would then bar every replay for good.
