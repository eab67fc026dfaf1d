# Settings: read back from the server, and sent only on demand

## Problem

Two questions. How does the proxy know a session's settings? And how can sessions with 256 settings
each, all different, share backends at 80% of the speed of sessions with none? Setting 256 values costs
PostgreSQL 90 to 450 µs, and a point read costs it 27 µs. No way of sending the difference gets there.

## Knowing the values

**Interpret SET in the proxy**, with snapshots for transactions and savepoints, as the starting design
has it. It needs PostgreSQL's rules for SET LOCAL, function-level SET clauses, partial `DateStyle` values
and list quoting, and it still cannot know what `set_config('app.user', (select ...), false)` in a
trigger assigned. Not built.

**Read them back.** The analysis gives only the *names* that a statement may change. After the commit, in
the same packet, the proxy asks the server for those values. Rollback, savepoints and spelling are the
server's business, and settings changed inside functions need no extra mechanism. A session's settings
change only between transactions, so a replay needs no snapshot. Chosen.

The read-back dies with the server if the commit is the last thing it does. So a transaction that has a
marker reads the values before the commit as well. That reading is wrong if the same name was also set
locally, and then the session ends with 08006 and the setting's name.

## Sending them

A custom setting is inert: nothing can observe it but `current_setting` and SHOW, and the analysis
already follows functions, views and policies. So a backend gets a custom setting only when a statement
can read it. Names that an extension may own are always sent. A backend may lack a session's value, but
is never left with another session's, so a mistake in the analysis cannot show one tenant's id to another.

Prepared point reads a second, by 1,000 sessions on 32 backends and one proxy core. One run each on a
loaded machine, so only the ratios mean anything. `docs/performance.md` has clean figures for the winner.

| | No settings | 256 custom, all different | Ratio |
|---|---|---|---|
| All settings at each checkout (`experiments/eager-settings`) | 24,673 | 2,038 | 0.08 |
| On demand | 29,589 | 26,826 | 0.91 |

## PostgreSQL's own settings

These must be sent, and with eight of them differing in every session reads ran at 40% to 48%. We had blamed the
`set_config` calls, and tried batching them, which gained little. There were four costs.

1. **Statements were not shared.** `search_path` was part of a statement's name on the backend, so 1,000 sessions had
   1,000 statements for 500 places. Now the name has only those schemas of the path that hold a relation. That is a hint and
   no more: the server analyses a statement again when the path differs, and the proxy compares its types. It helps only
   paths with schemas that do not exist, as the first benchmark's were, so we added one with real tenants.
2. **The proxy's own statement was planned again** at each change to a real tenant's path. `RESET search_path` needs no
   plan, and ahead of it keeps the path the same each time.
3. **The proxy** interned every value and searched for each name by string. It now merges two sorted lists by pointer.
4. **The prelude's transaction.** When a backend's settings have changed for several short reads running, the next read
   gets its own with `set_config(..., true)` in its own transaction. Nothing is left for the next session to clear, and an
   error cannot leave the backend with values that those stacked behind do not expect. Session-level changes in the read's
   transaction would have that fault. When values repeat, the backend keeps them as before and the cost is nothing.

Microseconds of one PostgreSQL 18 backend's CPU for a prepared read, sent sixteen at a time. Best of twelve on a busy machine:

| | One setting | Eight | One of 20 real paths | That and seven more |
|---|---|---|---|---|
| No change | 16.5 | 16.5 | | |
| In a transaction ahead of the read, values as bytea | 27.8 | 36.7 | 45.5 | 88.0 |
| The same with values as text, no row, and the RESET | 27.4 | 38.7 | 31.2 | 35.4 |
| Locally, in the read's transaction | 22.1 | 28.4 | 25.8 | |

Text in place of bytea saved 2 to 3 µs of 15 in an earlier run and nothing in this one. One statement over two arrays was no
cheaper than a call for each. Names as constants gained nothing.

Reads a second by 1,000 sessions with 256 settings, through one proxy core, with PostgreSQL 18 as 1+2 on seven more.
Medians of three runs. The host starved the first run of the old code, so its lower bounds say nothing.
`go run ./bench --only '^(settings|tenants)' --rows 100000`

| | Before | After | Against the row above the group |
|---|---|---|---|
| No settings | 50,057 | 49,519 (44,105-50,977) | |
| One custom, read by each statement | 32,116 | 46,614 (43,367-48,985) | 94% |
| Name, timeout, zone and date style | 33,621 | 51,879 (46,734-53,022) | 105% |
| Eight of PostgreSQL's | 23,854 | 47,435 (43,685-50,829) | 96% |
| Simple queries, no settings | 40,994 | 43,122 (38,314-44,719) | |
| Simple queries, eight of PostgreSQL's | 23,805 | 31,378 (27,771-34,435) | 73% |
| One tenant | 45,429 | 58,568 (42,524-63,135) | |
| 20 tenants' schemas | 34,744 | 48,984 (47,982-53,372) | 84% |
| The same, each with a role | 35,581 | 42,862 (41,124-46,194) | 73% |
| 1,000 tenants' schemas | 28,165 | 33,587 (31,865-35,944) | 57% |

With only the first three fixes, eight settings gave 98% in one set of runs and 69% in the next. We had meant to stop after
the first. Side by side, local settings added about 10% there, and 20% to 30% with real tenants.

The table has a server with CPU to spare. With two cores for servers and clients together, eight settings give about 70%:
the server does need 12 µs to change them. Simple queries keep the prelude, since on PostgreSQL 18 a Query that follows
the proxy's Execute takes another statement and a Sync to end its transaction. A thousand tenants overflow each backend's
500 statements.

Not built:

- **Leaving out settings that cannot matter.** Of the eight, only `idle_in_transaction_session_timeout` provably cannot. Planner
  settings can change the order of rows, and the name is in the server's log.
- **Ordering waiters by nearness.** It gains nothing when all sessions differ. Sending a tenant to the same few backends is
  the likely way to help a thousand tenants.

## Opening sessions that send 256 SETs

40,000 of them took 92 s. We suspected the parser, the read-back and placeholders piling up in backends. It was
`unique.Make`: the drill's values are all different, and interning each took 40% of the proxy's CPU and 100 KB for each session.
The benchmark had given all of a session's settings one value, which hid that.

| 6,000 of the drill's sessions on one proxy core, one run | Proxy's CPU | Peak memory |
|---|---|---|
| No settings | 3.2 s | 61 MB |
| 256 custom, before | 13.0 s | 684 MB |
| 256 custom, after | 3.8 s | 159 MB |
| `application_name` and 255 custom, after | 6.3 s | 191 MB |

Values are now plain strings, shared through a small table of recent ones. That has a price where values do repeat: an idle
session whose 256 settings have one value takes 13.4 KiB, and took 10.8. Three more changes:

- A Query outside a transaction that only gives plain constants to inert settings is answered by the proxy. This is the
  one place where it interprets SET, and it is safe because the server keeps such a value unchanged and cannot refuse it.
- Other values are read back sixteen to a statement, and many of another session's are cleared with one `RESET ALL`.
- The parser did matter when one name, as in `SET search_path = tenant7`, made a string of 256 new. Each SET is now cached alone.

| Rounds of 256 SETs a second, `--only '^sets'` | Before | After |
|---|---|---|
| One string, all custom | 919 | 5,332 (4,808-6,205) |
| One string, eight of PostgreSQL's | 210 | 1,276 (1,046-1,344) |
| One at a time, all custom | 83 | 329 (298-343) |
| One at a time, eight of PostgreSQL's | 64 | 299 (274-320) |

## Things that went wrong

- `DISCARD SEQUENCES` was sent ahead of the client's BEGIN, in the same implicit transaction. It takes a
  snapshot, so `BEGIN ISOLATION LEVEL REPEATABLE READ` failed with 25001. The drill found it in its first run.
- The read-back runs as the session's current role, which may not read a setting that the login role set
  (`dynamic_library_path`). Those few are read with the role reset.
- A backend never saw the client's startup packet, so RESET goes back too far. The proxy follows each
  RESET with the startup value, in the same transaction.
- On PostgreSQL 18 a loan for a Describe made the batch a pipeline, so a VACUUM behind it was refused. We stopped lending
  before a Bind, and broke `SHOW`, which looks its name up when it is parsed. Both are transcripts now.
- A role's default that is set and reset leaves nothing in the catalog, so a backend opened in between passed for current.
  Each new backend now has its role looked up too. That left a window, which [a later design](role-defaults.md) closed.
- The first tenants' benchmark had tables so short that every read was a scan. That halved its control and hid the cost.
