# Keeping one session's state from another

**Decision.** A backend that has run users' code is scrubbed before another session gets it. That has since been narrowed to [code that the analysis cannot read](plans-stay.md). What a statement does to its session is noted when it is executed. A custom setting that a session
has never made is read only on a backend that has never had it.

## The problem

A backend was taken to be clean because the analysis said so, and each of these made the analysis wrong:

| Case | What reached another client |
|---|---|
| A savepoint was noted at its Bind. A `SET ROLE` between Bind and Execute was then thought to be rolled back | The role |
| `CREATE TABLE` under a role's default `search_path = pg_temp` | The table |
| A function was replaced by one that calls `set_config`, and ran before the proxy had heard | The setting |
| Dynamic SQL with a call spliced in | Anything |

The first two were plain mistakes. Looking for their other forms found a `SET` that is bound before a `RESET ALL` and executed after it, and a `RESET ALL` that is bound and never executed.
All changes to the session now count from the Execute, and all DDL is followed by the look for temporary objects. The last two cannot be mended by better analysis.

## Options

| Option | Result |
|---|---|
| Scrub at every change of session | Not built as such, but the row `function` below is its price: a quarter of the speed of point reads, and no stack of writes |
| After each statement, compare the row versions of the functions that it reached | Only argued. It sees a replaced function and not a wrong analysis, and the next session must wait for its answer |
| Run reads in a transaction that is rolled back | Only argued. That leaves advisory locks, and would silently undo a function that has begun to write |
| **Scrub after a statement that can reach a function that is not built in** | Nothing for a statement without one |

The scrub is `RESET ALL`, both roles, the advisory locks, cursors, channels, temporary objects and sequence values: `DISCARD ALL` without the loss of statements, [unless code may have changed those](bugs/state-left-for-the-next-client.md). It opens the next session's prelude, so a
session that gets its own backend back pays nothing, and a scrub that fails keeps the request from running.

That left a table that is given its *first* trigger, policy or default by a direct connection, which [a check behind each request](direct-changes.md) now catches.
For the changes that the check misses, a backend is also scrubbed at its first change of session after any change of the catalog.

`TestRandomProgramsLeaveNothingForAStranger` has a second session look at the backend after each step of random programs, with spliced calls and late Executes mixed in.

## NULL or empty

`current_setting('app.tenant', true)` is NULL until a backend has once had the setting, and `''` for ever after. A policy that shows all rows while it is NULL showed them to a tenant's session after `DISCARD ALL`,
and none to a session that had set nothing, depending on the backend.

One direction is easy: a session keeps the names that it has made, and a backend is given them by a reset. The other has no SQL.

| Option | Result |
|---|---|
| Rewrite the call | Only argued. It cannot reach a policy or a function |
| Share backends only among sessions with the same names | Only argued. A new session has none, so an application that connects for each request would open a backend for each |
| Move only when a statement reads such a name | Only argued. After a write the transaction cannot move, and a policy is usually met there |
| **That, and look ahead once: after a transaction's opening SETs, at all the names that the database's objects read** | An application that makes its settings first never moves |

A transaction that has only read or set something moves by a replay. One that cannot move gets an error, and its name joins those that are looked ahead for.

Our first version counted a name as made when its statement was sent. The random programs found at once that a `SET` behind a failing statement then made it, and that a pinned session was refused over a name
that it had only tried to set. A second fault: a session whose code computes its names was given resets for them, which wiped the values. Three cases remained in which we guessed "made": a function that sets a name only on
some path, one that fails, and a session that makes local settings under computed names. The guess gives `''`, on which such a policy shows less.
It is [checked after the transaction](differential-testing.md#a-second-look-at-the-safeguards), which settles it unless the backend already knew the name. There the name is now [unknown](unknown-settings.md).

## READ ONLY blocks

We ran the statements of a read-committed `READ ONLY` block as separate reads on replicas. They then held no table lock, so a `TRUNCATE` could come between two counts, and `now()` moved. A whole block on a replica
would not do either: its lock does not stop the primary's `TRUNCATE`, and the standby ends the reader. So such a block now runs on the primary.

## What it costs

[`experiments/safety-costs`](../experiments/safety-costs): 128 clients, one proxy, 48 backends, PostgreSQL 18 as 1+2 on a 32-core machine that ran nothing else. Transactions a second, as the median and range of three
alternating runs of 3 s. Each workload pays for one safeguard, beside whatever `read` shows.

| Workload | Pays for | 3599dc4 | ceee6e4 | |
|---|---|---|---|---|
| `read` | Nothing in particular | 33,566 (32,103-34,770) | 31,912 (31,678-32,297) | 0.95 |
| `function` | The scrub, on every read | 34,498 (30,126-34,871) | 26,112 (25,983-28,600) | 0.76 |
| `write` | The marker's two more settings | 18,036 (17,132-18,855) | 18,484 (17,394-19,769) | 1.02 |
| `trigger` | The scrub, on every write | 18,650 (16,661-19,103) | 17,240 (16,340-17,832) | 0.92 |
| `unset` | Half the clients make a setting that the others read | 28,446 (27,881-30,430) | 27,464 (25,815-29,649) | 0.97 |
| `readonly` | A block on the primary | 7,178 (6,941-7,708) | 7,046 (6,771-7,343) | 0.98 |
| `block` | The isolation level and the xid | 6,237 (6,151-6,790) | 6,634 (6,265-6,970) | 1.06 |
| `block-simple` | The same, in the simple protocol | 6,591 (6,557-6,603) | 6,787 (6,349-6,818) | 1.03 |
| `id` | [A sequence's claim](sequence-seal.md) | 9,423 (8,863-9,778) | 9,176 (8,785-9,218) | 0.97 |
| `id-simple` | The same, with a Sync of its own | 9,513 (9,490-9,731) | 8,880 (8,857-9,540) | 0.93 |
| `id-unreadable` | A wait for the quorum in place of a claim | 9,249 (8,838-9,670) | 5,602 (5,539-5,912) | 0.61 |
| `read-write` | [The wait for the primary to show what was read](visible-commits.md) | 11,210 (10,928-12,245) | 10,593 (10,368-11,238) | 0.94 |

The ranges overlap but for `function` and `id-unreadable`. The primary had cores to spare here, so `readonly` does not show what it costs to bring those blocks to a busy one, and `trigger` does not show the
loss of stacks under a flood of single writes.
