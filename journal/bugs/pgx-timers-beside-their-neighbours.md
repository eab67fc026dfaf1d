# pgx's timed tests judged their neighbours

Status: fixed
Cases: `TestPgxSuiteAgreesWithADirectRun`

**Found by** [run 7 of CI](../ci-runs.md), on a quiet machine. pgx's `TestConnCopyFromConnectionTerminated` terminates its session after 500 ms, and its `CREATE TEMPORARY TABLE` had not ended by then.

**Cause.** It waited for [the allowance of replacements](../replacing-backends.md): 100 at once, and then 20 a second. The suite's eight packages share a user, and need about 375 within 15 s, chiefly for sessions that make a temporary table and leave.
Only a quick machine spends the allowance, so runs beside load passed: 17 of 17, three at a time on six cores. The failed run's logs are gone, so this rests on the same wait of the same statement in the runs below.

A model timed every request in a copy of pgx, and sampled each server's wait events. The suite's 207 creations of a temporary table, in one run each on PostgreSQL 15 and six cores:

| | Median, ms | 90% | Longest |
|---|---|---|---|
| Directly, with fsync off | 1.7 | 3.7 | 8 |
| Through a proxy, on disk | 22 | 127 | 446 |
| In memory | 20 | 153 | 589 |
| In memory, with the allowance logged | 23 | 376 | 692 |
| In memory, with an allowance that cannot be spent | 23 | 33 | 85 |

In the fourth run the allowance was spent from 10 s to 15 s, and the 14 longest waits fell in that time. Five of them were `pgconn`'s `create temporary table foo` at over 500 ms.

**Wrong guesses.** An fsync, the quorum or a checkpoint: the waits were as long in memory, and the servers were nearly idle during them.

**A second cause** had yet to fail a quiet run. `TestDeadlineContextWatcherHandler` gives a read of 250 ms no more than 600 ms, and 4 of 44 such reads took 511 to 551 ms.
Of 434 more that a logging build ran beside the suite, 25 ran twice and took up to 613 ms. Each of those had been `overtaken` on its replica by the other tests' schema changes. None was too early.
The suite makes schemas and range types, which bring casts, and every statement depends on such DDL. Which change overtook each read was not logged.

**Fix.** In the test, since both waits are by design. The six tests that give a statement a second or less are judged by a run of their own ahead of the suite, with pgx's own limits. The whole suite then runs as before, with them in it as load.
On a large machine the cluster is now in memory, as the yardstick has fsync off.

**Not done.** The allowance stays. Lifting it while the share has room would spare these waits, but give up the promised bound on logins, and no order of service fits 375 replacements into less time.

**Cost.** About 10 s for each run of the suite. The six no longer show that their limits hold beside other work.

**Test.** Ten runs of the six, two at a time on six cores: the table took at most 95 ms of its 500, the read 281 of its 600, and the cancelled reads 76 of their 1,000. No read ran twice.
On starved cores [they still fail](../open-leads.md#tests-that-lack-their-20-runs), so nothing may run beside them.

**Undone.** Backends are now [reused for temporary tables](../temporary-schemas.md), and the six run with their neighbours again. In one run on PostgreSQL 15 and four busy cores the suite needed 108 replacements, mostly after DDL, and never spent the allowance.
The second cause stands: DDL can have a replica's read run twice.
