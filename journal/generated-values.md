# A replay keeps the values that its client has seen

**Decision.** A first run keeps the rows that may show a generated value. A replay parses those statements, puts the values into their text, analyses the new text again, and is refused if anything that is left could tell.
It finds a value by undoing each step from its source to the reply, and lends its time to PL/pgSQL through the search path.
[The manual](../docs/generated-values.md) lists the forms.

## The problem

Of 179 interrupted transactions that six web applications had written in, 45 survived a crash. Every failure in Redmine, Gitea and Miniflux had received an id, by `RETURNING` or `lastval()`. The replay drew another, so its digest differed.

## Options

The first four were tried in a prototype.

| Option | Result |
|---|---|
| `setval` before the statement | The rewind outlasts a rollback, and needs a privilege |
| `ALTER SEQUENCE ... RESTART` in the replay | It blocks all other draws until the commit |
| A `now()` of our own, earlier in the search path | It misses defaults and `CURRENT_TIMESTAMP` |
| Put the values in, and trust the digests | In seven of ten traps the replies matched and the data was wrong |
| Ask for `currval` after each insert | Only argued. It fails the client's transaction if nothing was drawn, and tells nothing of UUIDs |
| Have the replay's backend describe the table | Only argued. It is exact, but hundreds of cold backends would plan a catalog query while the fleet waits |
| **Put the values in, by the proxy's copy of the catalog, and analyse what is left** | Below |

The catalog has a table's generated columns behind its storage, outside the hash of its definition. Otherwise a switchover from an older agent would look like DDL, and bar every replay.

## Why it holds

A replay is right if PostgreSQL could have run it: `nextval` gave those values, and the transaction began at that time. [The seal](sequence-seal.md) keeps a shown value from anybody else.
A row that the proxy had but its client did not is dropped, since no seal covers it. The rest is whether the transaction could notice.

| Trap | What went wrong | The rule |
|---|---|---|
| An id is drawn under a lock | 47 of 80 ledgers were out of order | None new. [Replays go first](replay-order.md) |
| A default keeps a counter | It was skipped, and numbers came twice | Only a default that is exactly `nextval`, a UUID or the time is replaced |
| An upsert shows an older row's id | A deleted id came back | The lock keeps that row there. Nothing may use the proposed id, and `currval` becomes unknown. A direct connection that gets ahead [fails the replay](direct-connections.md) |
| `DO NOTHING` skips some rows | The id went to another row | Every row must have come back. For a query, one row too many is an error |
| An unseen draw comes first | It was now the greater | Refused |
| A function calls `currval` | It linked the wrong row | Refused. A call in the statement gets its value as [after a change of backend](sequence-values.md) |
| A trigger reads the clock | Periods overlapped | It is [lent the kept time](#the-time-in-triggers), or refused |
| An unseen default reads it | It differed from the `now()` that was shown | It is written out |
| The input `'now'` | The same | Refused |
| A later query shows an older row's UUID | Argued: the new row would get it too | The query must be proven to show the new row, unchanged |

The second analysis is what makes the list short. Whatever the rewriting does not understand stays in the text, keeps its effects, and meets these rules.
The new text comes from the parser's library, which can leave out parentheses, so it is parsed again and must give the same tree.

`go test ./test/mutants -run EachRule -timeout 30m -kill` takes out each rule, and a test fails for each. CI only checks that the mutants still apply.

## Finding a value in a reply

At first a value had to be a column of the reply. API servers have the database shape that, as in `WITH x AS (INSERT ... RETURNING *) SELECT json_agg(x) FROM x`, and one failed 32 of 157 and 40 of 155 writes in flight.
We wanted to learn the values from the server, whatever the reply looks like. All but the last row were only argued.

| Option | Result |
|---|---|
| `currval` behind each statement, in the same packet | It fails the transaction if nothing was drawn, gives one value of many, and knows no UUID, which is the usual key of such servers |
| The sequence's last value, which the seal reads anyway | Another session may have drawn since. It is a bound, and no proof |
| Select the rows with the transaction's `xmin` | A scan of the table for each write, with the client's privileges and policies |
| Read them from the new primary's log | An open transaction's records need not be there. Waiting for them is a round trip |
| Add columns to `RETURNING` in the first run | Every write would be parsed and changed, with or without a failover. In a CTE the new columns show in `to_json(x)`, and only a setting could carry them out |
| Run the replay with marked values first, and read the kept reply where the marks come out | Free without a failover, and needs no list of functions. But a mark also comes through `greatest(id, 1000)`, where the client saw 1000 and the row had 7. The replay would store 1000, and its digest would match. To rule that out takes the analysis of the next row, and each statement would cost one more run |
| **Follow each column through the statement, and undo each step** | No cost without a failover. It replaced three readers: of `RETURNING` lists, of CTEs that are passed on, and of later queries |

So it is one rule with a list of steps, and not the server's word. A step that is not listed, such as `md5`, ends the trail, and the replay differs as before.
A value that is taken from the wrong place would pass the digest, so each step gives nothing unless it is sure:

| Trap | The rule |
|---|---|
| A key comes twice, or `\|\|` overwrites it | Only the last field that may have the key is read |
| `'{"id": 1000}' \|\| (row - 'id')` | Nothing is read from a right side that may lack keys. Our first version had this wrong, and a test found it |
| A column is named like the row, an inner query has the same name, or `USING` merges two | PostgreSQL's rules for names. Anything with unknown columns in scope ends the trail |
| `id \|\| n` | The longest and the shortest match must agree |
| `lpad` cuts a long number | The text must begin with padding, and have had none before |
| Another `INSERT` returns its copy of an id, which a `numeric(9,-1)` or a `real` has rounded, or a trigger has replaced | Only types that store it as given are followed, and triggers are read by tokens. Our first version stored the changed copy as the id (`changed_copy_taken_for_the_id`) |
| A sort or a join reorders the rows | Values of a sequence or `uuidv7()` are sorted, and random ones may have any order. Refused beside given values, or for a sequence that descends. We first asked the seal's reading for the direction, but none is made where tenants have sequences of one name. It is in the catalog now |
| A filter hides one of an `UPDATE`'s two rows | Both would get the one UUID. Refused |
| `INSERT ... DO NOTHING RETURNING id`, in a `UNION` with the older row | Nothing says which side gave the id, and no lock keeps the older row. Not followed |

The parser lacks `RETURNING WITH (NEW AS n)`, so that clause goes through it as a column with a reserved name.

A `uuidv7()` is like a value of one sequence for all tables: an unseen one that came first would now be the greater, which is refused. It also has the clock in it, so the time is kept with it. Otherwise a row's id would be older than its `created_at`.

A cast of bound text to a row used to count as reading the clock whenever a function in `FROM` had passed the text on. Allowing it showed that the search for `'now'` missed text that is escaped, binary, or bound as `text` and then cast. It now finds those.

## The time in triggers

`NEW.updated_at := now()` is the commonest trigger. The server takes a transaction's time from the system clock, and only a parallel worker is ever given another. All but the last row were only argued.

| Option | Result |
|---|---|
| Put the time into the statement, or correct the row afterwards | The trigger overwrites it |
| `ALTER TABLE ... DISABLE TRIGGER` within the replay, or a second trigger for its duration | It takes the owner, and a lock that stops every other writer until the commit. Two replays deadlock |
| `session_replication_role = replica`, through a function of the agent's, and do the trigger's work in the text | It would cover `CURRENT_TIMESTAMP` too. But it skips foreign keys and every other trigger, needs a pattern for each body, and hands out a superuser's power |
| The agent edits the function while the epoch opens | It changes the user's code, a second crash leaves it changed, and DDL bars replays |
| A lasting trigger of ours on each table | It is in every dump, and runs for every row |
| A `now()` in the session's temporary schema | Functions are never looked for there |
| **A `now()` in a schema of the agent's, ahead of `pg_catalog` for one statement** | The user's own code runs, unchanged |

That last is the option that we had turned down above because it misses defaults and `CURRENT_TIMESTAMP`. It is sound once an analysis says which statements it is enough for: each body is analysed again with those calls taken out, and must then not read the time at all.
Code that runs under another path is refused: beneath `SET search_path`, at the commit, in a cursor, or at a Bind, where SQL functions are inlined and stable ones prune partitions. We did not lend the time at the Bind too, since a new path has a prepared statement's constants read again.

- The schema is named like another session's temporary one. Dumps, `psql` and the catalog of every release of ours skip those. Under any other name, an older agent would take every `now()` for a call of a user's function.
- A role without `CREATE` could not shadow `now()` before, and must not be able to backdate an audit row now. So the time comes with a hash of it, the event trigger's secret, the backend's PID and the replay's own `now()`. [Our first version could be forged in three ways](bugs/lent-clock-is-forged.md).
- The statement that lends the time fails if the schema or the secret is missing, so a replay never goes on with the wrong clock.
- Hasura's trigger returns a copy of `NEW`, so that every update counted as choosing its rows by chance. Such a body is now read as if it used `NEW`.

Twelve clients wrote as an API server does, with a role, bound JSON, `json_agg`, a `uuidv7()` on 18, and that trigger, and waited 20 ms before each commit.
In 12 crashes each on PostgreSQL 15 and 18, 252 transactions were rescued and none failed. All 6,177 rows were as their clients had seen them.

Without a failover the servers get the same messages as before, and `test/cost` has the same counts. The primary's CPU for such a block was 1,002 µs (749-1,099) before, and 966 µs (796-1,089) with these two changes alone.
Those are the median and range of nine runs in turns of 3,200 blocks from `pgbench`, at 800 a second, on four cores of a machine whose load was 60.

## The wall clock

We wrote down 71 transactions as Django, Rails, SQLAlchemy, Hibernate, EF Core, Prisma, TypeORM, GORM and Laravel send them, from memory of those, and had each meet two crashes. 26 got 40001.
Six of those had seen `statement_timestamp()`, which is Django's `Now()`, or `clock_timestamp()`. The drill's `orm` mix has such a trigger. It lost 3 of 11 blocks that had seen an id, all for replies that differed.

Such a *stamp* is one more kind of source. The call is given whatever stores the value that was shown, so a column without a zone, or one that rounds, needs no arithmetic.
Like a `uuidv7()` it has the transaction's time kept with it, and is refused behind an unseen one, which would now be the later.

| Option for a trigger | Result |
|---|---|
| Lend the kept `now()` as the wall clock | Only argued. The client has seen another value |
| Lend the shown value to every call in the statement | Only argued. A loop that waits for the clock never ends, and a value that the trigger only passed on would be stored elsewhere as the time |
| **Lend it only where the one call is `NEW.column := clock_timestamp()`** | That body may do nothing else, no code may write or replace the column, and all rows must show the same value. The lent function fails below the first level of triggers, so a cascade's row cannot get its parent's stamp |

Our first version replayed these wrongly. Each is now a row of `test/commit/stamps_test.go`.

| Trap | What happened | The rule |
|---|---|---|
| A trigger stamps, and then returns `OLD` | It was lent the row's old value, and let through an update that it had turned down | Nothing is lent if any body may return `OLD`, or two bodies stamp. A condition may still have skipped the call, so the lent function also fails for a value outside the span from the transaction's time to the present |
| The statements of one Query share their `statement_timestamp()` | One was kept and the next made anew, seconds later. Two unseen ones differed too, since a replay that keeps values sends them apart | In such a replay only a Query's last statement may keep or store a stamp. The analysis does not tell the two functions apart, so that refuses `clock_timestamp()` too |

A column that rounds can put a true stamp outside that span, which gets 40001.

## Rows that are read back together

Prisma inserts nested rows without `RETURNING`, and then selects them by their parent. If a query accepts each new row, and has given no more rows than those, it has given just those. The ids are then sorted as they were drawn.
Random UUIDs go to the rows in the query's order, which may not be theirs, so rows are first matched by their keys. We had that the other way round at first, and failed a query that sorted by its key.
Up to 8 KiB of such a query's rows are kept, where it was the first row. Matching rows by their given values would also cover a parent that has older rows. It was left out, since a value's output need not be its input.

## Keeping no more than was seen

Each kind of keeping brings refusals, and a transaction that has seen nothing was rescued without any. So a replay starts with what its kept rows plainly show. If it diverges, it starts over with more:
values that a later query read back, then those of upserts, then the time. That is at most three more runs, which a transaction that fails for another reason may pay too.

Our first version rewrote every insert once any row had followed one. A block of thousands of them would have missed the second that the fleet waits. That was found by reading, and never measured.

## What it gains and costs

With `scripts/applications`, none of 780 interrupted writing transactions of 13 programs failed for a generated value, and 15,000 audited writes were right. Others failed for their locks or their rows.

With no fault, the xid's query has one more column, and the proxy copies some rows. These are transactions a second from `go run ./bench -before`, with 16 clients on four cores of a machine whose load was over 50. Each is the median and range of nine runs in turns, so they cannot show a cost of 3%.

| | Before | With this change alone |
|---|---|---|
| `cost/tpcb` | 1,826 (1,588-2,195) | 1,801 (1,261-2,019) |
| `cost/orm` | 1,550 (1,219-2,009) | 1,535 (1,287-1,995) |
| `cost/orm-simple` | 1,307 (1,008-1,688) | 1,365 (900-1,707) |

Builds that run [at the same time on one cluster](../experiments/kept-values-cost) do better. A block inserts and updates a row, and is shown an id, a UUID and its time. The primary's backends used 723 µs for it, at 150 blocks a second for each build.

| Against a build | The primary's CPU: median and range of seven runs | `test/cost`, 29 kinds |
|---|---|---|
| That is the same | 0.995 (0.977-1.009) | |
| That keeps nothing | 1.004 (0.980-1.011) | The same statements, packets and rounds |
| That does not read its sequences for the seal either | 1.040 (1.009-1.051) | The same |

Rewriting takes 0.2 ms for a short insert and 3 to 5 ms for River's, off the proxy's thread. On five starved cores the share of replays that came too late rose from 10% to 25%.
In a trace on four such cores, 44 waits for a rewriting took over 15 ms, and 448 for the new primary's catalog.

With stamps kept, the `orm` mix at 500 requests a second on four overloaded cores had 139 of 145 open transactions rescued in 20 crashes. Its failures, in that run and others, were these:

| Cause | Which |
|---|---|
| `rows_changed` | Its report from a temporary table, and its migration. A write that meets its own DDL rests on every table |
| `locks_lost` | A savepoint beside another's rollback, which is [now told apart](replay-order.md) if the backend was killed |
| 08006 | Holders of [a session's advisory lock](advisory-locks.md#why-unproven-ends-are-off) |
| `replies_differ` | Two blocks with a stamp, in one crash. They were not traced, and did not recur in 46 crashes with a build that logged each divergence. One block of another run is not traced either |

## What it does not cover

- Ids and UUIDs from triggers and functions, as in Sequelize's `findOrCreate`. That alone would take three rules for one library's text: for its exception handler, for a function that the transaction has made, and for rewriting one statement by the rows of the next.
- A stamp of an `UPDATE` that only a later query shows, and a trigger's stamps on several rows.
- An id that is shown after an unseen draw on its sequence, as after Laravel's `insert` or Prisma's `createMany` into the same table. Nothing tells what the first run drew.
- An insert whose `DO NOTHING` skips some rows, `xmin` as EF Core's token, and defaults that compute with an id, the time or `random()`.
- A trigger's `CURRENT_TIMESTAMP`, which is a keyword, and `moddatetime`, which is in C. Nor the default of a table into which a trigger inserts, as for an audit.
- A second failover after the epoch has opened and before the replay has caught up. That gets 40001 for its locks. One after it keeps the values again.
