# What the proxy adds to a transaction

**Decision.** A block is checked for unannounced DDL once, at its end. What a failover needs to know of it is asked in one statement. Its xid is read after a plain first write, and not forced before it.

## The bill

Each statement 200 times in one pipeline, on PostgreSQL 18. The caches are hot, so these are lower bounds: [among other work](primary-cpu.md#what-a-statement-of-the-proxys-costs) they cost four times as much.

| | µs |
|---|---|
| `select 1` | 4.2 |
| `SHOW transaction_isolation` | 4.7 |
| `currval` | 6.5 |
| The schema check | 8.8 |
| A sequence's last value | 10.5 |
| The xid and the settings' hash | 11.5 |
| The marker | 13.7, or 6.8 without its four settings |

A block that writes needs the xid, one check and the marker. That is the roofline of this design: at least 34 µs, and about 10 more for the agent, less the round trip of `BEGIN`.

## Each change

`test/cost` counts the statements. The changes were timed only together, but for the last.

| Change | What it saves |
|---|---|
| One check for a block | One for each further request: four on TPC-B, two on the ORM's block |
| Facts in one statement | One on TPC-B, the ORM's block and the job queue |
| `currval` with `lastval`, for one sequence | A statement, a transaction and a packet |
| No xid for writes that match no row | The marker's WAL, and the wait for the standbys |
| No [round](rounds.md) for a held single write that commits | The round, which never cost the primary anything |
| A full pass over the catalog that finds nothing is one prepared query | 13.7 ms became 4.4, with 100 tables |

The primary's CPU for a transaction, in µs with its agent, by `go run ./bench --only cost/`. Everything shared four cores of a machine at a load of 50 to 150.
These are medians of three alternating runs of 1.5 s, and **differences under 25% are within the noise**. "Before" already had the cheaper pass.

| | Direct | Before | After | After, over direct |
|---|---|---|---|---|
| TPC-B | 529 | 700 | 661 | 1.25 |
| The same beside `ANALYZE` and temporary tables | 404 | 727 | 649 | 1.6 |
| An ORM's block | 448 | 717 | 550 | 1.23 |
| Row security by a setting | 207 | 308 | 311 | 1.5 |
| A function that writes | 155 | 130 | 130 | 0.84 |
| A job queue | 953 | 1,415 | 1,141 | 1.20 |
| No row matched | 126 | 443 | 311 | 2.5 |

Why row security gained nothing was not found. In `test/cost` its check is not put off.

## Only argued

| Option | Why not |
|---|---|
| No check where the event trigger is in place | `ANALYZE` and temporary tables would then set nothing off. But a write to a catalog, or DDL with the trigger disabled, would go unnoticed until the agent's poll |
| Telling "no row" from the command's count | A write in a CTE has no count, and a commit without its marker could run twice. The server's own xid cannot be wrong |
| Asking a Parse for `pg_conf_load_time()` less often than each millisecond | A view can fold a constant too, so the text does not tell which plans a reload has outdated |
| Believing the server's quorum with four nodes or more | [The gate](log-gate.md) does not see a second sender that uses no slot |

## Wrong guesses

- We took the order of a late judgement not to matter. A setting that was found after `SAVEPOINT` was undone by `ROLLBACK TO`, so a savepoint now waits for the check.
- We read the xid after a whole Query. In `INSERT; SELECT` the client had rows before it was known, and the replay was refused. Now only a single statement goes first, and up to 1 MiB of its rows are held.

## What it costs

- If a block's first write returns over 1 MiB, or a row that is passed on in parts, and the primary dies within that result, the block is replayed only if nothing else has committed since.
- One check was [not enough for a block that is shown rows](bugs/unannounced-draw-issued-again.md) after a write, a function or a view. The statement of facts now has the check as a column, about 5 µs by the table above,
  and no kind in `test/cost` has a statement more. Rows that follow a later write, a function or a view, with no facts to ask, take one. A data error or a notice of such a statement waits for the quorum.
