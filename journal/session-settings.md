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

What this does not help is PostgreSQL's own settings. With eight of them differing between all sessions
the ratio was 0.43 to 0.6 with one `set_config` statement for each, and 0.49 with eight to a statement:
batching was a wrong guess at the cause, or a gain too small to see there.

## Things that went wrong

- `DISCARD SEQUENCES` was sent ahead of the client's BEGIN, in the same implicit transaction. It takes a
  snapshot, so `BEGIN ISOLATION LEVEL REPEATABLE READ` failed with 25001. The drill found it in its first run.
- The read-back runs as the session's current role, which may not read a setting that the login role set
  (`dynamic_library_path`). Those few are read with the role reset.
- A backend never saw the client's startup packet, so RESET goes back too far. The proxy follows each
  RESET with the startup value, in the same transaction.
