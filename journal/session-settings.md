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
- **Ordering waiters by nearness.** It gains nothing when all sessions differ. [Groups](#a-thousand-tenants) help where tenants repeat.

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

## How the next three were measured

The machine's speed drifts by more than the 20% at stake. So a workload and its control now take turns of 150 ms on one proxy, and the ratio is taken within each run. Each table has
the median and range of three alternating runs, with PostgreSQL 18 as 1+2, 32 backends and 100,000 rows. The proxy had one core, and the servers and clients shared five, on a busy machine.

    go run ./bench --only '^(settings|tenants|sets)' --rows 100000 --for 1500ms --warmup 1s --before OLD

Taken this way, 0.1.0 does better with eight of PostgreSQL's settings than the 72% that separate runs had given it. Since then a checkout touches less of a session's
memory: the values lie together, and the isolation level and the comparison of reported parameters are kept. The ranges overlap, so no gain is shown.

| Reads with eight of PostgreSQL's, against none | 0.1.0 | Now |
|---|---|---|
| Prepared | 84% (78-91) | 88% (81-94) |
| Simple queries | 75% (73-85) | **78%** (76-83) |

## Splitting a string of SETs

One of PostgreSQL's own settings among 256 sent all of them to a backend, to be read back and then cleared for the next session. Now the proxy keeps the constants for custom settings,
sends the rest as one Query, and puts its own `SET` tags between the server's. The constants take effect only if the rest commits. So an error in the middle gives the same tags
as on a direct connection, and undoes all of it.

The string goes whole if it is in a block, if both sides would set one name, or if a server's parser might say something about it, as about a long name or a backslash.

| Rounds of 256 SETs in one string | 0.1.0 | Split |
|---|---|---|
| Eight of PostgreSQL's, a second | 1,965 (1,837-2,073) | 3,301 (2,965-3,480) |
| The servers' CPU for each, µs | 961 (837-1,004) | 304 (261-345) |
| All custom, a second | 9,720 (9,182-10,810) | 9,235 (8,054-9,529) |

The price is that the server's log lacks the custom ones. 300 random programs of such strings, run while backends changed hands and again with connections cut, matched a direct connection.
Earlier forms of that test met two differences inside blocks, where nothing is split. Both are in `docs/compatibility.md`.

## A thousand tenants

*The groups are gone. [The scheduler](scheduler.md) prefers a backend that has the statement, which does as well.*

With a schema for each, every backend kept preparing statements that it had just closed. Once a backend overflows, the class's tenants and backends are each put in up to eight groups.
A session takes an idle backend of its group, and a stack of reads takes its group's from among the first 128 in the queue. Nobody waits for a group, so one busy tenant can still use every backend.

| Against one tenant | | 0.1.0 | Grouped |
|---|---|---|---|
| 1,000 tenants | Speed | 55% (51-55) | **68%** (65-83) |
| | The servers' CPU for a read, µs; 22 or 23 for one tenant | 101 (91-102) | 67 (67-70) |
| | p99, ms | 67 (56-70) | 51 (47-55) |
| Zipf tenants, four statements | Speed | 66% (58-76) | **73%** (68-78) |
| | The servers' CPU, µs | 69 (56-70) | 54 (45-57) |

That is short of 80%. A warm-up of 6 s gave 71% and 75% for the first, and 70% and 82% for the second. Room for 5,000 statements, with which nothing overflows and so nothing
is grouped, gave 58% and 77% for the first. Most of what remains is the servers' time, and the proxy's profile has no peak.

A stack begins with the oldest read, which bounds how often one is passed. At first that did not hold. A read that had been brought forward could lose its turn to a slow request, and
then stayed at the head. It is now moved only if it will be taken.

## Writes that borrow

[Nothing may follow a prelude](stacking-writes.md), so writers whose settings differed were hardly stacked. They now get them as reads do, locally in the write's own transaction. A Query
can too, since a write is wrapped in a block anyway. These runs lasted 2 s, against the commit before:

| With eight of PostgreSQL's, against none | Prelude | Borrowed | An earlier set of three runs |
|---|---|---|---|
| Prepared UPDATEs | 73% (71-75) | 86% (84-87) | 77% (69-80) and 90% (85-90) |
| UPDATEs as simple queries | 75% (74-78) | 90% (89-91) | 82% (77-83) and 88% (86-91) |
| Transactions, which do not borrow | 88% (86-90) | 89% (88-90) | |

These are on loopback, where a round trip that stacking saves is short. The first version had two faults, which `TestStackedWritesRunUnderTheirOwnSettings` showed on real servers:

- **A refused loan gave up the backend,** as it does for reads. The writes behind it had committed, and got 08007 because of another session's setting. Now only that write fails, and runs again alone.
- **A borrowed role ends with the commit,** and sequence values are read after it. A login role without the right to them got an error, which is taken to mean no change, so `lastval()` gave an older value.
  The role is now lent to that reading too.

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
