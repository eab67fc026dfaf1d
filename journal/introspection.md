# What a session sees of itself, and PostgreSQL's regression suite

## The problem

`docs/compatibility.md` listed some thirty differences from a direct connection, as if a list made them safe. Several changed a result without a sign.
The worst was not listed: `pg_stat_user_indexes` showed `idx_scan = 0` for an index that only the replicas used, which invites dropping it.

To find the rest, PostgreSQL's own suite (`parallel_schedule` of 18.6 and 15.18) was run on two fresh clusters of `holdfast up`: straight at the primary
of one, and through a proxy of the other. At commit 3599dc4, on 18, these failed only through the proxy, or differently there.

| Test | What it was | Now |
|---|---|---|
| `prepare`, `sysviews`, `guc`, `psql` | `pg_prepared_statements` showed the backend's aliases and the proxy's own statements, and `pg_listening_channels()` nothing | Stand-ins |
| `psql` | An error about a Bind named the alias | The client's name |
| `advisory_lock` | `pg_locks` showed other sessions' commit guards | Left out by [its stand-in](session-pids.md) |
| `sequence` | `lastval()` outlived its sequence | It goes with it |
| `stats` | The session's reads were counted on a standby, or not yet published by the backend that it had left | Sums, and a flush |
| `event_trigger_login` | The trigger fired for backends, not clients | [Fixed with the logins](backend-logins.md) |

Later runs found two more, each only once. In `guc`, `DISCARD ALL` after a `LOAD` ended the session, since the proxy tried to make again a custom name that the
module had reserved. In `triggers`, an update cascaded otherwise than directly. The contrib module `refint` keeps the first plan of `check_foreign_key` for the life of the process,
whether that was a delete or an update with that row's values, so one session's could have run for another. That function now pins its session.
So one clean run proves little: which backend serves which statement differs each time.
`docs/compatibility.md` has what remains.

## Statistics

| Option | Verdict |
|---|---|
| Refuse the views with an error | Safe, but every monitoring tool that connects through a proxy stops. Argued |
| Add the standbys' counts into the primary's | No SQL function can. Argued |
| Add to the rows on their way to the client | Too late: `WHERE idx_scan = 0` is the usual query. Argued |
| Replace the view in the text by a subquery that adds counters lent in a setting | Chosen |

The subquery goes through `jsonb_populate_record`, so one text serves every version's columns. The price is that a condition is no longer pushed into the view.
Applications read `n_live_tup` of one table for every page, so a statement that names no column of scans, and takes no whole row, is left alone and asks no standby.

Stored code cannot be rewritten, and is refused. For views the catalog's tree says which columns they use, so one over `n_dead_tup` still works.
A standby that is down gives a warning and not an error: it may stay down for days, and after a crash its counters are gone anyway.

The sums alone did not make `stats` pass. A backend publishes its counts up to 10 s late, and `pg_stat_force_next_flush()` reached only the backend at hand.
So the proxy now flushes its idle backends first. One of the six runs since then still showed a session's writes late, most likely because another session had its backend by then.
Resets had to reach the standbys too, or the sums would never return to zero. The stand-in notes the OIDs in a setting,
which a client could forge, so they count only if its role may call the function.

**Not solved:** `pg_stat_statements` is still the primary's, with a warning. Its rows would have to be merged by query, with means and deviations, under the
reader's right to see each text, and up to 5,000 rows from each standby would travel for every poll. That was argued, not built.

## The other differences

| Difference | Silent harm | What was done |
|---|---|---|
| `RESET` or `set_config(name, NULL)` in code | The session lost a `search_path` or a tenant from its startup packet | It moves to backends that log in with that value. See below |
| `DEALLOCATE`, `PREPARE` and `EXECUTE` in code | A statement that had been replaced ran its old text, and code could run another session's statement of that name | Others' names are closed first, the session's are supplied, and the list is read back afterwards |
| Parsing a statement again on another backend | Five settings were restored for it. `transform_null_equals`, `array_nulls`, `lc_monetary`, `xmloption`, `backslash_quote` and `timezone_abbreviations` were not, and the wrong copy was then shared | All are restored |
| `'today'` in a prepared statement | A session could get the copy that another had parsed yesterday | Such a text is not shared |
| A plain `RESET` | The session kept the default of that moment as its own, and missed a reload | It is dropped from the session |
| `currval` in code | None, if the 55000 reaches the client. But a handler took it for "never drawn" | Refused before it runs. Code that draws in such a handler pins its session, and so is right |
| `source` and `reset_val` in `pg_settings` | A startup value looked like a `SET` | A stand-in |
| `UNLISTEN` or `pg_listening_channels()` in code | It did nothing, or showed nothing | Refused, if the session listens |
| `CACHE` above 1 | None: the list was wrong. Each change of backend discards the cached values, so a session's are in order | A test. Gaps are larger |
| `now()` is the first statement's time | None: it is as if `BEGIN` had been delayed on the network | Kept. Sending `BEGIN` by itself would hold a backend for one more round trip of every transaction |

For `RESET` in code, putting the value back after the statement was the first idea. It is wrong, since the rest of the function has already run without it.
A plain refusal would break a JDBC application with any function that resets `TimeZone`. Logging every backend in with its session's packet would give each
`application_name` a pool. So only the settings that code resets go into the packet, and only for sessions that reach such code. A transaction that has already written
cannot move, and gets 40001 once. **Not solved:** in such a transaction, a `set_config` whose computed value turns out NULL still returns to the server's default.
Refusing every computed value there would break the common `set_config('search_path', saved, true)`.

No SQL gives a backend a `currval` without moving the sequence. `ALTER SEQUENCE RESTART` and `setval` in a subtransaction that is rolled back should do it, but needs
ownership and blocks every `nextval`; it was not tried. The proxy only prefers the backend that has the values, if that is idle.

## What it costs

The machine was shared, with a load average of 50 to 100 on 32 cores, so times are upper bounds.

Ordinary requests pay only for the checks. Timing `BenchmarkRequest` before and after gave differences in both directions, from -7% to +31%, and later runs of one build
were several times slower than earlier ones. So the share in a CPU profile was used: the new functions are 0.6% to 1.5% of the relay's rules for reads, and about 2% for a write.

| Statement, one client, 5,000 tables | On the primary | Through a proxy |
|---|---|---|
| `select * from pg_stat_user_indexes` | 54 ms | 1,050 ms, of which about 250 ms on the primary. 79 ms at 100 tables |
| `select * from pg_stat_user_tables` | 51 ms | 750 ms. 89 ms at 100 tables |
| `select * from pg_stat_database` | 0.9 ms | 24 ms |
| `n_live_tup` of one table | 1.9 ms | 3.8 ms |
| `select * from pg_settings` | 3.3 ms | 5.9 ms |
| `select * from pg_prepared_statements` | 0.4 ms | 2.3 ms |

The lent counters were 1.4 MB there. Not measured: SQL's `PREPARE` gains a Describe in the same packet; a statement that is not understood gains one query if its session has
named statements; and sessions whose code resets a startup value are split into one pool for each such value.
