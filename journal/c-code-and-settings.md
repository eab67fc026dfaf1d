# C code that changes a setting

**Decision.** The agent reads which of the server's symbols an unknown library imports. Its immutable code is doubted only if one of them can lead to a setting.

## The problem

C code was trusted if it was labelled immutable, or ran for an index or a type. A session lost what such code had set, in 7 of 7 forms: a call, two operators, a cast, a type's input, a sort and an index.
It also lost a custom setting that only C code reads, since no SQL lists those. [The earlier rules](unseen-state.md#tried-and-not-kept) made every unknown extension pay.

## The rules

| The library imports | What follows | It ends |
|---|---|---|
| A call that changes a setting, or runs SQL, an expression or a function by its OID. Or a hook, a loader, or another library than the C and C++ runtimes. Or it cannot be read | Its code counts as stable C code: it runs on the primary, and the settings are read back | `setting_by_immutable_c_code` |
| A call that reads a setting by name, and none that defines one | The dotted names among its constants count as read by its functions, so they are asked for and carried. Nothing is pinned | `c_code_keeps_its_own_setting` |
| Neither | Nothing changes | |

The file is read through the server, since an agent under Patroni may not see it. That takes a few small reads for each version of the file, and none for a well-known library.

## What it costs

[`libraries.py`](../experiments/unseen-state/libraries.py) makes 200 lookups in each of eight databases. An unknown library is played by a copy under another name.
These are the medians of three runs of each program, in turn, on PostgreSQL 18 as 1+2 on three cores of a busy machine.

| Type | Before, ms | After, ms | On replicas, before and after |
|---|---|---|---|
| pgvector | 0.52 to 0.89 | 0.52 to 0.74 | 200, 200 |
| PostGIS | 0.43 to 0.71 | 0.53 to 0.89 | 200, 200 |
| citext, ltree, hstore | 0.50 to 1.09 | 0.48 to 0.98 | 200, 200 |
| Unknown citext and ltree | 0.59 to 0.98 | 0.57 to 1.12 | 200, 200 |
| Unknown hstore, which calls types' functions by OID | 0.55 to 1.04 | 1.90 to 3.30 | 200, 0 |

Only the last row sends anything new. Of 48 libraries of contrib, PostGIS and pgvector, 23 would be doubted if they were unknown. pgvector is not among them.

## Options that lost

- **Doubt only the calls that set.** Fewer libraries would pay, but one that runs `set_config` through SPI would still lose its setting. The case has one.
- **List the harmless symbols.** That errs on the safe side, but fifteen small extensions already import about 400, so nearly every unknown one would be doubted. Only argued.
- **Count an index's functions for their types,** as a sort's are. One operator class for `text` would take every read of its database off the replicas. They count for the tables that have such an index.
- **Read the settings back on the replica.** It would keep the last row's reads there. It was measured earlier, and never shown to be right.
- **Pin the session if the library both sets and reads by name.** It would cover computed names. But a library that only swaps `search_path` for a moment imports the same calls, and `pin-c` showed what that does to its triggers' sessions.

**Wrong guess.** That to know the name was enough. The proxy took any setting with a library's name as its prefix for that module's own, and never asked for it. That now needs a library that can define one.

## Left

- A custom setting that only C code reads is still lost if its name is within SQL, or if the library may define settings of its own. Its constants then cannot be told from those settings, whose defaults would become the session's. Case: `module_computes_its_own_setting`. A computed name [now pins](bugs/library-and-computed-setting-are-lost.md).
- The symbols are listed by hand. Code that writes to the server's variables, or runs only from a hook or as a table's access method, is not seen.
- A file that is replaced under a running server is judged anew only as its objects are read again.
