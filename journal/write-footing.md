# The same reply is not the same write

**Decision.** The analysis says what each write rests on, its *footing*. One that rests on its own rows is replayed as before. One that rests on other rows is replayed only if
the surviving log has no commit that it did not see. One that rests on chance is not replayed.

Commits now [count only for the tables that were read](narrower-refusals.md). The code calls that its `Dependency`: on its own rows, on other rows, or on chance.

## The problem

A client runs `UPDATE jobs SET owner = 'a' WHERE id = (SELECT id FROM jobs ORDER BY id LIMIT 1)` and is told `UPDATE 1`. Somebody adds an earlier job and commits. The primary dies.
The replay is told `UPDATE 1` too, for the other job, and commits. [Letting replays go first](replay-order.md) does not help, since the other commit came before the crash and took none of the first's locks.

One could call that a legal run at a later time. It is not the one that the client saw. An application can copy a row with `INSERT ... SELECT`, hear that it is done, change the
row on another connection, and then commit. A replay would store the new value in the copy.

## When exactly

The rows that the first run changed stayed locked until the fork, so they are as they were. If a condition on each row alone chose them, it chooses all of them again, and an equal count shows that it chose no more.
That needs no key, and covers an ORM's writes. It also covers `ON CONFLICT` and cascades: nobody could commit a row that conflicts with ours, or a child of a row that we deleted.
Each way out of that argument is a member of the kind:

| The argument needs | It fails for |
|---|---|
| The choice depends on the row alone | Subselects, joins, views, policies that read tables |
| The values do too | `INSERT ... SELECT`, `SET x = (SELECT ...)`, a trigger that looks something up, code that reads rows into a setting |
| The count is shown | An `UPDATE` or `DELETE` in a CTE, a function or a trigger; `MERGE`, which adds up its counts |
| The same data gives the same choice | `LIMIT`, `DISTINCT ON` and `CURRENT OF` (the order of the heap), `SKIP LOCKED` (others' locks), the time, `random()` |

The choice does not matter if the `WHERE` gives the primary key or the reply shows it, so the catalog now has primary keys. `SELECT ... FOR UPDATE` is judged like a write.

The analysis first took whatever it did not know for safe. It now [lists what it knows](bugs/replay-trusts-by-default.md), and all else rests on chance.

## Options

| Option | Result |
|---|---|
| Refuse only `LIMIT` and `SKIP LOCKED` | Only argued. `WHERE id = (SELECT min(id) ...)` is the same fault |
| Replay only writes by key | Only argued. It refuses `DELETE ... WHERE parent = $1`, which is safe, and accepts `SET x = (SELECT ...)`, which is not |
| Add `RETURNING ctid` or a hash of the rows, and compare | Only argued. It rewrites every write on the normal path, needs the right to read, and cannot reach into triggers |
| Compare the replay's log records with the first run's | Only argued. The end of those is what a crash loses |
| Look in the log for changes to just the tables that were read | Only argued. It would rescue more on a busy cluster, at the price of describing every record while the fleet waits |
| Refuse all that is not firm | Only argued. A migration or a report's `INSERT ... SELECT` on an idle cluster would fail for nothing |
| **Refuse it if any commit went unseen** | The search for locks reads those records already |

"Unseen" needs the statement's snapshot. A position of the log will not do: a commit is logged before it is shown, and the proxy's positions are up to 25 ms old, so a script's own last commit would count against it.
`pg_current_snapshot()` goes ahead of the first such write of a block, in the same packet.

## What it costs

A firm write pays nothing once its shape is known. For the others, see `copy` in [the measurements](../experiments/sequence-seal/README.md).

The real price is in rescues. On a busy cluster an open transaction now gets 40001 if it has been answered for a write whose trigger updates a counter, or whose policy has a subselect.
Some of those would have been right: a policy only chooses rows, and a counter's row is nearly always there. We could not prove it from the reply.

## What it does not cover

- Defaults that the client never saw, such as a serial id or `now()`, still differ in a replay.
- A later choice of rows by such a value, or by the order of a scan, is [refused outside a short list](bugs/fresh-value-chooses-in-a-subquery.md), which says what that leaves.

## Why sysbench loses three in ten

`oltp_read_write` generates nothing, yet loses about that share of its interrupted transactions. We crashed the primary four times in each of three runs, with 16 threads on two tables of 100,000 rows.

| Keys | Replays | Diverged |
|---|---|---|
| Its default, with three quarters of the accesses on 1% of the rows | 58 | 15 |
| The same, without its four reads of 100 rows each | 55 | 1 |
| Uniform | 62 | 0 |

So it is neither a defect nor the locks. Each transaction reads about 400 rows without locking them, mostly hot ones, and others commit changes to those before the crash. The replay reads the new values.

At read committed, a plain read that comes before the first write need not be compared at all: it left nothing in the transaction, and what it showed has survived. That would rescue nearly all of these.
We did not do it, because P4 says that a replay whose replies differ fails. It is a change of the promise, and not of the code alone.
