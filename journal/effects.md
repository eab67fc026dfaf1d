# Knowing what a statement does

## The problem

Routing, replay and session state all ask one question of a statement: what can it do? A wrong "nothing" runs a write
twice or leaks a setting. A wrong "anything" pins a backend for the session's life, and with 40,000 sessions on 400
backends a few of those are an outage. The answer is needed for every statement, on the event loop, and its catalog is
read on the failover path.

Times below are from a 32-core AMD EPYC under other load, best of several runs. Use them as ratios.
[`experiments/parser-tools`](../experiments/parser-tools) has the tools that lost.

## The cache key: our own scanner

| Key for a point query | Time |
|---|---|
| Parse and analyse each time | 41 µs |
| The parser's fingerprint | 4.7 µs |
| The parser's normaliser | 2.9 µs |
| Our scanner, every token, with the lookup | 114 ns (1.8 µs for an 860-byte ORM query) |
| Our scanner, skipping plain names | 91 ns (1.1 µs) |

The parser's tools also drop constants that matter: `nextval('a')` and `nextval('b')` share a fingerprint. A list of the
places where constants matter would have to be kept in step with the analysis, so there is none. The parser is given a
text with every constant replaced by a reference, and the analysis can get a value only by asking. The cache files the
answer under the shape and then under each constant that was asked for, in order. So `set_config('app.tenant', '42',
false)` is one entry for all tenants, and no rule says so. The same rewriting takes care of client encodings and
backslash escapes, which the parser never sees, and of huge statements: repeated rows and list elements are dropped, so
a 300,000-row INSERT is parsed as three.

Keys are compared in full. With a hash alone, one user could make a write collide with another user's read.

## Shapes that never repeat

With a new alias in every query, the proxy ran at 0.54x PgBouncer on one core, and analysis took half of the loop. Most of
that is not the grammar but the protobuf between C and Go: for a point query and an ORM query the parser's JSON output took
6 and 32 µs, and its protobuf 41 and 267 µs. We thought of three ways out.

- Read the JSON. That helps every statement, but by four times at most once it is decoded, and needs a decoder of our own.
- Leave aliases and columns out of the key. That would fix this one workload, and not a query builder that varies its filters.
- Read plain SELECTs from their tokens. All that matters in one is which names are relations and which are called.

We built the last. A miss on a plain SELECT costs about a tenth of what it did, and 76% of the 17,599 SELECTs of the
regression suite qualify, each with the same flags as from the parser. It is a second reading of the grammar, so a test
mutates queries and compares the two. That found three holes at once: `by(x)` and `over(x)` can be calls, and in
`select a::is distinct from t` the FROM is real. After those, 3 million mutants, of which 280,000 could be compared, found
none. Other statements still go to the parser, on the event loop for at most a tenth of its time, and beyond that on other cores.

Such reads then ran at 1.2x PgBouncer where repeated ones ran at 2x, and we took that for the cost of a miss. Most of it
was the comparison: one had 200 clients and the other 1,000, and PgBouncer is faster with fewer. On one proxy core, medians
of three (`go run ./bench --only 'novel|reads/simple'`):

| Reads a second | One shape | Constants and a comment change | The shape changes |
|---|---|---|---|
| 200 clients | 38,886 | 38,481 | 35,176 |
| 1,000 clients | 42,323 | | 38,124 |

So constants cost nothing and a new shape costs a tenth. We still cut a miss from 15 allocations to 8, and gave the cache a tag
for each slot so that a miss touches no entry: 2.8 µs became 2.0 to 2.3 µs. End to end that is within the noise. Not
storing a shape until it comes again would save a quarter more, but would lose what the first run showed of its cost.

## The parser's stack

The parser's C code recurses without a check. Length is the wrong guard, since flat texts of many megabytes are ordinary,
so the scanner bounds the tree's height. Two guesses were wrong. Counting tokens missed `+-+-+-...`, which is one run of
operator characters and thousands of nodes. And a bound of 3,000 passed on the usual 8 MiB stack and at 2 MiB, but
crashed at 1 MiB; 1,000 passes at 512 KiB. Past the bound a statement is judged by its words, so it still does not pin.

## PL/pgSQL: cut, not parsed

The parser has a PL/pgSQL mode, but it has no catalog, so it refuses assignments to fields of composite variables: 16 of
the 245 functions of PostGIS and pg_partman. Each refusal would pin. An upper bound does not need control flow, only the
pieces of SQL, so we cut the body at the words where PL/pgSQL cuts it and give each piece to the real grammar. Every
piece of those 245 functions parses.

Dynamic SQL is followed as a skeleton, with a hole for each computed part. Taking a hole for anything at all would be the
strict bound, and would pin every partition-routing trigger. We take it for a name, a constant or a clause, and never call
the result a read. A name with a hole stands for every relation that starts alike.

## The catalog: node trees, not SQL

`pg_get_viewdef` and `pg_get_expr` wait for a lock on the table, so one migration would stall a failover. They also lose
the OIDs. The stored node trees need no lock, and the dozen fields that we read are the same in 15 and 18. The agent turns
them into a graph and drops each node from which no effect can be reached. Function bodies stay text until a statement
reaches them.

| Tables, beside nine extensions | Snapshot | Load | Open in a proxy | Fingerprint |
|---|---|---|---|---|
| 100 | 104 KB | 13 ms (44 ms on a new connection) | 2 ms | 4 ms |
| 10,000 | 3.1 MB | 370 ms | 130 ms | 97 ms |

We found no exact sign of a schema change that costs less than a scan of the catalog. The statistics counters lag by
seconds, and an event trigger would put our objects in users' databases. So the agent polls less often when a poll is slow.

The fingerprint first hashed the content of `pg_class`, so that TRUNCATE would not change it. That is unsafe: switch row
security off and on again while a snapshot is being read, and the fingerprint is back to its old value with the wrong
snapshot filed under it. It now hashes row versions. A TRUNCATE costs one load, which gives the same bytes, so no proxy
drops its cache.

## What real code showed

We ran the scripts of PostgreSQL 18's regression suite statement by statement, and compared each answer with what the
server did. 41,170 statements succeeded, and 25,038 of them were checked in a transaction of their own. None of the 12,006
said not to write took an xid, no sequence or setting moved unreported, and no snapshot changed under an unchanged
fingerprint. The faults were all on the side of pinning:

| Found | Change | Before | After |
|---|---|---|---|
| Functions that run their argument, and by extension `set_context('user', x)` | Analyse such a function at each call, with the constants given | 463 statements pinned | 11 |
| `NOT NULL NO INHERIT`, which only 18 accepts | One more rewrite to older syntax | 9 unparsed | 0 |
| With `postgis_topology`, one implicit cast made the type `geometry` opaque, and through `&&` nearly everything | A cast belongs to its source type | 392 PostGIS names pinned | 43 |
| Columns written as `layer_id(row)`, and calls into extensions that are absent | In stored code a missing function is like a missing table | 43 | 0 |

Those counts leave out statements that ran against a snapshot known to be stale, of which 68 still pin. Following
arguments was exponential on pg_partman (24 s for all its functions and PostGIS's), so it has a budget now (2 s).

## What is left

- Overloads are not told apart, which needs types. With the topology or raster extension, 53 PostGIS names are not reads.
- pg_partman's maintenance functions pin, because one of them runs a statement that is wholly computed.
- The grammar is PostgreSQL 17's. What 18 added is rewritten to older syntax by a short table, taken from the difference of the two `gram.y`; newer syntax will need more. The table's patterns first ran over the whole text, and took columns named `period` or `enforced` for keywords, which pinned their sessions. Each now applies only where the parser has stopped, at the price of one more parse for each use.
