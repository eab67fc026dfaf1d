# The last wrong answers about a session's state

**Decision.** Three got a rule that only the rare case pays for. For the other five, each rule that was built makes ordinary work pay, so they stay open.

## The problem

[Hidden state](hidden-state.md#left), [temporary schemas](temporary-schemas.md) and [`current_query()`](bugs/audit-trigger-stores-another-query.md) each left a few forms with only an argument against a fix.
Each now has a case, which passed on a direct connection and failed through a proxy.

## Fixed

| Form | Before | Rule |
|---|---|---|
| `current_schema()` under a local path or a `SET` clause with `pg_temp` | 7 of 7 forms left the schema to others | If a transaction has both such a call and a path that is computed or spells `pg_temp`, its epilogue asks for the schema, as after DDL |
| A deferred trigger's `current_query()`, at `COMMIT AND CHAIN` or a `COMMIT` among several statements | 3 of 3 stored `COMMIT` | That commit gets 0A000, before the trigger has run |
| A role is renamed by a statement that is not understood and commits by itself | 4 of 6 sessions of another database lost a lock | Before its client is answered, the agent looks at each database whose catalog has other names of roles |

To repeat every such statement's announcement everywhere would have cost a poll for each database. With the comparison, 200 of them beside 20 databases made no look (`roles.py`, with a counter in the agent).
While that statement is still running, other databases learn of the name only by their polls, as its own does.

## Tried, and not kept

The rules and the method are in [experiments/unseen-state](../experiments/unseen-state). An unknown library is played by a copy of `citext` or `moddatetime` under another name.
No rule gave a pin or an error to citext, hstore, pg_trgm, pgcrypto, ltree or moddatetime under their own names, or took their reads off the replicas.

| Form | Rule | Its case | What ordinary work pays |
|---|---|---|---|
| Immutable C code changes a setting | `immutable`: treat it as stable C code | Passes | Of 200 lookups by an unknown type's `=`, none runs on a replica, where all did |
| | `immutable-anywhere`: read the settings back on whichever node ran it | Passes | They stay there, and take 3.2 to 4.0 ms in place of 1.0 to 1.2 |
| C code sets the seed, or a setting that only it reads | `pin-c` | Passes | 10 of 10 sessions that write through an unknown trigger are pinned |
| | `watch-c`: compare the seed, as for free text | The seed holds, and the setting is still lost | Such a write takes 6.5 to 8.4 ms in place of 5.5 to 6.5 |
| Free text loads a library that has no settings | `pin-text` | Passes | 10 of 10 sessions that write through a routing trigger are pinned |
| A computed local name is `seed` | `pin-name` | Passes | 10 of 10 sessions that take their row security's settings from JSON are pinned |
| | `watch-name` | Passes | Their transaction takes 3.0 to 3.8 ms in place of 1.9 to 2.2 |
| `current_query()` in a temporary or uncommitted trigger | `refuse-cut`: no Query that writes may be cut once the session has attached such code | Passes | A migration that adds an audit trigger, and then sends `UPDATE ...; COMMIT` for another table, gets 0A000 |

`watch-c` and `watch-name` came closest. They lost because every such transaction pays, for a seed that nobody is known to set that way. [Cheaper rules](last-wrong-answers.md) have since closed some of these rows, and [a library's imports](c-code-and-settings.md) those on C code's settings.

**Not shown.** The first case has an operator and no standby, so neither an index's code nor the reading on a replica is proved, only their cost. `refuse-cut` does not cover a text that is rewritten and not cut.
