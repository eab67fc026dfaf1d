# A parser of one version, and servers of others

## The problem

The analysis has PostgreSQL 17's grammar, and reads stored trees by their field names. What it refuses is safe, since that counts as not understood.
What it *misreads* was not:

- On 15, `json_value(a, b)` calls the user's function. The parser saw its own syntax and no call, so the function ran without the custom settings that it reads.
- On 19, a view over `GRAPH_TABLE` has nodes that the reader skipped, so it was a proven read of nothing.

## Words

Comparing `pg_get_keywords()` on 15 and 18 gives 13 words that have stopped being free as names. The text is already rewritten before it is parsed, so each is
now quoted there if the server is older than the word. That covers function bodies and dynamic SQL too. The comparison found a form that nobody had reported: `FROM system_user`
on 15 is a table, and the parser made it a function. `json` is quoted only before a parenthesis, since 16 has `IS JSON` without the keyword's later rank.

Argued only: treating any statement with such a word as not understood would pin every session of an application that has its own `json_value`. A parser
for each version is several copies of a large C library. The test takes its words from the servers, so it finds the next one when a newer version is added. It does not run on 16,
whose five words were checked against its `kwlist.h`.

## Nodes

The reader now has a list of the kinds of node that it knows, and any other makes the object not understood. So does a relation of an unknown kind. A new field is
still walked, and one whose name says that it holds a function is followed. Listing the fields too would be stricter, but each release adds one to `Query`, so every view
on a new server would pin its sessions.

The first list, taken from the headers, lacked `SETOPERATIONSTMT`, and every view with `UNION` pinned. A test now stores every kind of expression, and all of
`information_schema`'s views, on each version. Version 19 was not at hand, so another test renames a node in the catalog.

The same search found `pg_input_is_valid(value, 'domain')`, which runs the checks of a type that is named in a string. It is now followed.

## Telling a replica from the primary

`pg_is_in_recovery()` had been left as a read on purpose, to show where reads go, and drivers that look for a primary refused the proxy. It now goes to the primary, as do
the server's address and port. Rewriting it to `false` would have kept such reads on replicas, but not within views. A test runs every function without arguments and every `SHOW`
that counts as a read on a primary and on its standby, and wants the same answer. Backends are given `holdfast.node` at login, which is the one deliberate difference.

## What it costs

One map look-up for each word, and only when a statement is parsed. The best of 17 runs on a shared machine with a load of 80, in µs; the differences are noise. The
commit also has the analysis for [PIDs](session-pids.md).

| | Cached point read | New point read | New ORM read | New `UPDATE` |
|---|---|---|---|---|
| Before | 0.11 | 1.8 | 9.4 | 35 |
| After | 0.09 | 1.6 | 10.0 | 28 |

The look-up for each stored node, when the catalog is loaded, was not measured.
