# Checks by testers who wrote none of the code

The testers are models. All of this is of commit a174877, but for the sections from [commit 876e990](#commit-876e990-and-its-fixes) on.

## Records of clients

The tester of the core recorded every request and reply, and held the record and the final rows to each promise. Nodes and proxies had network namespaces, and all shared five cores of a busy machine.
The faults were kills, pauses, partitions, old and empty disks, and killed workers and keepers. Seven nodes also lost zones.

| Nodes | PostgreSQL | Faults | Failovers | Writes | Violations |
|---|---|---|---|---|---|
| 3 | 18 | 53 | 39 | 55,587 | 73 |
| 7, starved: 3% to 7% idle, with 10% to 16% withheld by the host | 18 | 33 | 27 | 22,444 | 235 |
| 7, with fewer clients and kinds of work | 18 | 36 | 26 | 30,582 | 5 |
| 3, with single writes and reads, in the `async` mode | 15 | 33 | 23 | 321,587 | 0 |

No check of data failed.

| Violations | Cause |
|---|---|
| 207 requests took over 10 s | Not traced singly. 198 were in the starved run, and the other nine take row locks |
| 88 needless 08007s | [A listener's commit was called unknown](bugs/listeners-commit-called-unknown.md). Fixed since |
| 7 savepoints failed in a lost block | `savepoint_fails_in_a_snapshot_block`. Fixed since |
| 3 of 55P03 | Probably a Parse that met its own `lock_timeout` |
| 2 lone writes got 40001 | In one, a slow proxy used up its client's `idle_in_transaction_session_timeout` of 100 ms. The other is not confirmed |
| 1 early 57P03 | The documented repeat of an error that went to a Parse |
| 1 lost cancel | By its timing, the known one of a worker that dies as it reads a cancel |
| 2 listeners' commits were answered before their 08006 | A worker's death, as [the manual](../docs/keeper.md) says |
| 2 of 40001 after a hung worker | Probably a partly sent read. The other is not traced |

## Upgrades, old data and the package

By the tester of the operator's tools:

| Check | Result |
|---|---|
| A cluster of e453cbd is upgraded under load, one process at a time | No error, and no row lost or doubled, of 3,073 and 2,849 commits on PostgreSQL 18, 1,689 on 15 and 1,799 on the built-in database. But the next failover dropped every failover slot: `upgrade_then_failover_drops_slots`, fixed since |
| The same under Patroni, and four faults | None of 2,497 commits lost. Slow switchovers gave eight 57P03s |
| Data of 3599dc4, on both engines | All 2,094 rows are equal on three nodes |
| The demo outside the checkout | Passes from the unpacked Debian package and from the tarball. Installing the package was not tried |

## Drivers

The tester of clients saw no lost, doubled or partial write in 8,248 transactions, in six languages and through 22 faults.

## Commit 876e990 and its fixes

A new tester of the core repeated the check on seven cores, which were 18% to 43% idle.

| Nodes | PostgreSQL | Runs | Faults | Failovers | Writes | Violations |
|---|---|---|---|---|---|---|
| 3 | 18 | 5 | 163 | 106 | 948,986 | 68 |
| 3 | 15 | 2 | 73 | 61 | 309,752 | 34 |
| 7, in zones | 18 | 1 | 54 | 48 | 237,094 | 7 |
| 7, in zones | 15 | 1 | 58 | 37 | 126,518 | 24 |

No acknowledged write was lost or doubled, no read was stale, and none of 2,848 57P03s came early.

| Violations | Cause |
|---|---|
| 95 listeners' commits were answered before their 08006 | [Their blocks had only read](bugs/listeners-commit-called-unknown.md). Fixed since |
| 29 lost cancels | They were sent through a proxy that was cut off. That was shown for 25, and inferred for the rest |
| 3 requests took 10.0 to 10.5 s | Two waited for a row lock, and one was several round trips |
| 6 errors | The manual states them, and the checker did not allow them |

The tester of the fixes to a worker's recovery then ran it twice on those fixes, with 55 faults and 115,000 acknowledged writes. None was lost or doubled, but both runs failed.
Of 32 40001s, 31 probably came from [the new rule after a direct terminate](bugs/facts-that-die-with-a-worker.md). Ten waits over 10 s, one early 57P03 and one 55P03 came while other work shared the cores, and were not traced.
Three listeners' requests were answered before their notifications, which is probably the known issue.

On 876e990, seven drivers had about 70,000 transactions acknowledged through 268 faults, and none was lost, doubled or partial.
Four clusters of e453cbd, of three and seven nodes, were upgraded under load and then met 66 faults and orders. None of about 46,000 rows was missing from tables, streams or restores.

Of the owner's 267 cases, 260 passed on 089f853, and one more once its driver was installed. `currval_with_many_tenants` and `private_function_pins_everyone` failed, as known issues. Three lacked a program, and one had [an exception within psycopg](open-leads.md).

[The fixes' cost](primary-cpu.md#commit-2803f6e-against-e453cbd) was measured twice. On a174877 the primary's CPU for each transaction was 0.94 to 1.28 times e453cbd's, the most for `oltp_read_write`.
The longest wait under 40,000 sessions was then 165 ms (146-183) against 141 (131-144). No change since was meant to make it cheaper.

## Commit 92502c0

A third tester of the core added free text, kept cursors, pipelines and two-phase commits to the checker, and ran it on seven cores, which were 14% to 35% idle.

| Nodes | PostgreSQL | Runs | Faults | Failovers | Acknowledged writes | Violations |
|---|---|---|---|---|---|---|
| 3 | 18 | 3 | 133 | 85 | 365,200 | 484 |
| 7, in zones | 15 | 2 | 83 | 59 | 144,315 | 15 |
| 7, in zones | 18 | 1 | 27 | 21 | 42,074 | 0 |
| 3, with only sessions that are compared with a plain server | 18, and one on 15 | 4 | 85 | 37 | Not counted | 65 |

No acknowledged write was lost or doubled.

| Violations | Cause |
|---|---|
| 4 uses of another session's prepared statement | Two new bugs. Three uses were traced |
| 5 kept cursors gone after a rollback, and 5 batches that differed after `LISTEN` | Two new bugs |
| 15 requests took over 10 s | [Pipelines](bugs/pipelined-requests-wait-in-turn.md), or [a worker's death](bugs/new-worker-has-fewer-facts.md). Two new bugs and a known one. Five of them, of at most 10.3 s, only ran behind a request that had used up the limit |
| 3 took 4 to 14 ms too long | Probably starvation: the checker ran 103 ms late |
| 1 lone read got 40001 | `lone_read_of_its_pid_fails_after_a_terminate`, which was new |
| 5 lost cancels, 2 of 25006, and 1 listener's commit that was answered before its 08006 | Known issues, and for the last a worker's death |
| 523 others | Mistakes of the checker's, corrected since. In 468 it dated a two-phase commit by its `PREPARE` |

Its self-test with a lying proxy gave no verdict, and was not repeated.

Another tester reviewed the checker's new exemptions. None touches a check of stored rows or stale reads, but these are wider than the manual:

- A session starts afresh after it has read `pg_cursors` late, though its cursors must now outlast a rollback. In 16,021 transactions on a5cedc8 without that exemption, none was lost.
- The errors for an unset setting and an early snapshot are only noted, whether or not the manual's conditions hold.
- A write's 40001 at a worker's death is allowed for 18 s after a terminate in any database, which is up to two fifths of a run.
- The repeated 57P03 is allowed for any statement after an unnamed Parse.

That run, with 26 faults, had 8 violations. Four showed [a new bug](bugs/promotion-counts-as-a-terminate.md), and one 08007 is [unexplained](open-leads.md).
Two were the documented 08006 for a lock's unknown count, and in one a listener's own `NOTIFY` was acknowledged across a worker's death without its notification.

## Commit 1a828d4, after the last fixes

That reviewer repeated two of those runs side by side, with the same checker, faults and seeds. Each had seven cores, which were 20% to 23% idle, and the checker ran at most 178 ms late.

| Nodes | PostgreSQL | Faults | Failovers | Transactions | Acknowledged writes | Violations | On 92502c0 |
|---|---|---|---|---|---|---|---|
| 3 | 18 | 60 | 38 | 290,062 | 160,238 | 5 | 10 |
| 7, in zones | 15 | 46 | 33 | 151,130 | 91,769 | 0 | 9 |

No acknowledged write was lost or doubled, no read was stale, and no 57P03 came early.

| Violations | Cause |
|---|---|
| 2 lost cancels | Known issues. One went through a proxy that was cut off. The other's proxy lost its worker within 80 ms of getting it |
| 1 of 25006 | The known `deferred_key_under_a_read_only_savepoint`, by its message and statements |
| 1 of 08006, for free text in a session whose lock had outlasted a failover | [The manual](../docs/session-state.md) says so of a lock whose count is unknown, and the checker does not allow it |
| 1 `ROLLBACK` of 14.7 s | The checker dated it by the pipeline before it. It was sent 9.5 s later, and took 5.2 s |

## The owner's cases on the product of 2803f6e

Of 267, run 16 at a time, 261 passed. `currval_with_many_tenants` failed, as a known issue, and three lacked a program. Two reached no verdict, and passed afterwards on an idle machine:
`migration_starves_others` passed its 120 s, where it takes 91 s by itself, and [the set-up of `old_disk_revives_primary` failed](open-leads.md).

From a fresh clone `scripts/demo` passed on each engine, after [one failure on overloaded cores](open-leads.md). The Debian package's program ran the demo outside the checkout.
A tester of the operator's tools, a model, upgraded five clusters of e453cbd under load to 92502c0, on both engines, with no loss or error in about 20,700 commits. Data of 3599dc4 opened whole in four runs of four. Neither was repeated in full on 2803f6e.

## Commit 8eb32a2, with narrower exemptions

A further tester of the core, a model, held those four exemptions to the manual's conditions, and gave the compared sessions policies, partitions, migrations, encodings and large values.
It also allowed three things that the manual or the README lists: 08007 for a computed table name beside free text, a lock's unknown count after code, and the known cases of 55000. Those three [were reviewed later](#the-three-newest-exemptions).

| Nodes | PostgreSQL | Faults | Failovers | Acknowledged writes | The checker's worst lateness | Violations | Of those, about time |
|---|---|---|---|---|---|---|---|
| 3, with the earlier exemptions | 18 | 60 | 38 | 132,702 | 187 ms | 1 | 0 |
| 7, in zones | 15 | 46 | 30 | 53,176 | 545 ms | 20 | 19 |
| 3, with `block_reads` | 15 | 60 | 38 | 122,083 | 1,858 ms | 213 | 207 |
| 5 | 18 | 14 | 9 | 21,710 | 1,825 ms | 375 | 368 |
| 3 | 18 | 7 | 3 | 12,940 | 200 ms | 20 | 18 |

No acknowledged write was lost or doubled, and no read was stale. Four runs of only the compared sessions, with 26 failovers, gave five new bugs. Each is an explicit error, and has a case.

Other work shared the cores, at a load average of up to 280 in the last three runs, so these runs do not show that the limit of 10 s holds. Only some of the violations about time were traced.
278 were errors that came before 9 s, probably because a starved proxy refuses up to 2 s early. Some were of pipelined requests, whose time behind a running one [does not count](bugs/pipelined-requests-wait-in-turn.md). Two are [a lead](open-leads.md).
The other 17 were 3 cancels through a proxy that was cut off, 11 replies at a worker's death that [keeper.md](../docs/keeper.md) allows, 2 documented refusals to reset a startup value, and a `lock_timeout` behind the load's own DDL.
At a third of the usual load, a lying proxy tripped 51 of the 60 checks that it aims at.

## Commit 533398d, on cores of its own

A new tester, a model, repeated the two runs of 1a828d4 side by side, with the same faults and seeds and the checker of 8eb32a2. They had nine and eleven cores, which were 28% and 31% idle, and never under 5% for a second.

| Nodes | PostgreSQL | Faults | Failovers | Transactions | Acknowledged writes | The checker's worst lateness | Longest request | Violations |
|---|---|---|---|---|---|---|---|---|
| 3 | 18 | 60 | 36 | 350,078 | 205,367 | 72 ms | 9.74 s | 7 |
| 7, in zones | 15 | 46 | 32 | 188,775 | 106,130 | 202 ms | 10.28 s | 8 |

No acknowledged write was lost or doubled, no read was stale, and none of 556 57P03s came early. The limit of 10 s held for all but six of 814,801 requests. Both runs failed, and one showed a wrong answer.

| Violations | Cause |
|---|---|
| 1 chained transaction was read committed in place of repeatable read | [A new bug](bugs/chain-forgets-its-level.md), which needs no fault and was then fixed |
| 1 of 25001, for `BEGIN` with a level after a Describe | [Another](bugs/describe-bars-an-isolation-level.md) |
| 6 requests were answered after 10.03 to 10.28 s | Each was second to fourth in one of two pipelines that met an outage of 9.2 s. The first requests ended after 9.5 and 9.7 s, and [time behind those does not count](bugs/pipelined-requests-wait-in-turn.md). P7 does not say so. The checker was at most 36 ms late then |
| 4 lone writes got 40001 at a worker's death | The known `worker_dies_after_a_failover`, by their message and a failover in the 11 s before |
| 2 lost cancels | The known `cancel_through_a_cut_off_proxy` |
| 1 of 08006, for temporary tables, locks and cursors | The session's previous request had a `CREATE TEMP TABLE ... ON COMMIT DROP`, and got 08007 while the standbys were frozen. Probably the proxy could not read back what it had left. The checker allows that error only to other kinds of client |

The runs had no staged scenarios, and the one on seven nodes examined no change stream.

### The three newest exemptions

None touches a check of stored rows or stale reads. Each is wider than the manual.

| Exemption | Verdict | Uses in these runs |
|---|---|---|
| 08007 after a computed table name | The manual allows it where a trigger splices free text, or the database has something with outside effects. The checker's schema has no such trigger, and a write by `%I` beside an unused function with free text got no 08007 in one try. So the earlier 08007s of such writes are unexplained. It also hides that `table_to_xml` gets 08007 with no free text at all | None: the runs did not send those statements |
| 08006 for a lock's unknown count | It asks only for a failover, and for the text of such a call earlier in the session, even if that was only prepared. It does not ask that the statement may free a lock. It also covers `function_spoils_a_locks_count`, which is a bug | 1, for a function that frees a lock, after free text |
| The known 55000s | They are the README's bugs, and no promise allows them. Any DDL or `setval` excuses every later 55000 of `lastval` in its session, even after a new draw. The one for an unset setting needs the exact message, but any DDL counts as its cause | 3 for `lastval` and 9 for a setting, not traced singly |

The last two are only noted, so the counts of violations above leave out those 13 errors.

## The last checks of the operator's paths

A tester, a model, upgraded four clusters of e453cbd under load to d17cdb0, on PostgreSQL 15 and 18 and on the built-in engine. None of 28,390 acknowledged rows was lost, no client got an error, and the longest wait was 0.56 s.
Data of 3599dc4 opened whole in four runs of four. The same tester compared 2,600 random scripts of deferred triggers and savepoints with a direct connection. Three differed, all by [one bug](bugs/notify-hastens-deferred-checks.md).
Its fix is the only later change to the product, and none of these checks was repeated on it.

The owner's 267 cases ran on 533398d, ten at a time on eight cores, which overloaded them. 237 passed.

| Others | Why |
|---|---|
| `currval_with_many_tenants` failed | It is a known issue |
| `many_local_settings_stall` and `switchover_with_long_transaction` failed | Each passed a limit on time. Starvation is likely, and was not measured |
| 19 could not start their cluster | Its ports were taken, probably by that of a case which had been ended at its limit |
| Three lacked a program | |
| Five reached no verdict | Two passed their 120 s, two failed directly, and one missed its race |

Those 26 that are not known and lack no program then passed on dbece25, two at a time or alone. From a fresh clone of that commit `scripts/demo` passed on each engine, and the Debian package's program ran the demo outside the checkout.

In a crash under 40,000 sessions, with the builds in turn on an idle machine, the longest wait was 117, 137 and 117 ms on d17cdb0, and 119 and 104 ms on e453cbd. Each is the median of a run's crashes, and the worst were 142 and 237 ms.
A third run of e453cbd was ended at its limit of 110 s, with no figures. The primary's CPU time was not measured again.

## After the rules that replaced the cases

Three testers, all models, had written none of it. The first runs were on starved cores, at a load of 130 to 240.

| Check | Commit | Result |
|---|---|---|
| Clients' records, four runs | 01e7df39 | 48 faults and 61,948 acknowledged writes: none lost or doubled, and no wrong read. 128 waits passed 10 s, as 7 did in one run of ea48181 beside it. One write that the superuser had terminated [ran again](one-door.md#the-count-of-terminates) |
| Two of those runs again, on cores that were not starved | 4f60e696 | 34 faults, 17 failovers and 317,448 acknowledged writes, with no violation. Not partitions, the staged scenarios, or PostgreSQL 15 |
| Thirteen programs, beside ea48181 | 01e7df39 | No new pin, and no error without a fault. With both builds' crashes overlapping, 306 of 342 were rescued against 308 of 314. Seven programs with the builds in turn had all rescued on both |
| An upgrade from ea48181 under load, in each order | 4f60e696 | No error for any client of a proxy |

They found that the fixes had caused one silent loss, and errors or slowness in ordinary work:

| Find | Now |
|---|---|
| On a slow link, the rewrite of an unlogged table got the primary replaced, and the table was emptied | [Fixed](unlogged-tables.md), with two more forms |
| `holdfast commits` took a call that ran `ANALYZE` for autovacuum | [Fixed](incomplete-commits.md) |
| pgjdbc's lookup of a type got 55000 beside temporary functions. The test that guarded it had been deleted with its code | [Fixed](temporary-schemas.md) |
| `currval` and `pg_backend_pid()` failed under an audit trigger | They work, and the trigger may then store another text: `audit_trigger_stores_a_stand_in` |
| `current_setting(name)` over `pg_settings` got 55000 after free text. A test had been rewritten to avoid such a read | Fixed for that view. Names from elsewhere are still refused |
| A procedure that commits and splices a name waited for every foreign table | [Only for its own database's](sending-and-skipping.md) |
| A domain in each of 2,000 schemas made a read take 62 ms | [1.1 ms](domains-in-the-check.md) |
| A proxy with a route through a relay on loopback was shut out | Fixed |

Three of those sat exactly where a test had been made narrower. The testers judged the other changed tests as strict as before, but for the cases on direct connections, which now show the refusal, and several on `holdfast commits`, which no longer check its status.
Nobody else has judged the tests that these last fixes changed, or [the attempts](unseen-state.md) that followed the testers' verdict that some wrong answers had a fix left to try.

Leads: 53300 came after up to 14 s, perhaps since a displaced waiter's limit in the queue starts again. A plain `SELECT` got 08007 in a failover. Both were on starved cores.

## After the relay's move, and the narrower waits for the catalog

Two model testers wrote none of it. All ran on starved cores.

| Check | Result |
|---|---|
| The checker, on 24772e17 | 12 faults and 18,262 writes: nothing lost or doubled. Two refusals with 53300 came after 10.01 and 10.05 s |
| The checker, on 5c2a7811 | 14 faults and 37,655 writes: no violation. Its partitions and overload were not run |
| An upgrade from ea48181 under load, in each order, last on 6d4d97e4 | No error. In one of some 36 more, `currval` got 55000, which did not repeat |
| Over 100,000 random requests beside a plain server, through failovers, workers' deaths and upgrades | No regression |
| The tests that the move adapted | As strict as before. `TestAPoolsResetOutlivesItsBackendAtAnyLevel` had been deleted, and is back without its wait for a backend, which that reset no longer has |
| Reads that race DDL, through 11 crashes | None of 4,899 writes was lost or doubled |
| 145 pairs of a schema change and a way to make it; 280 checks of quiet, recreated and swapped databases | No state lost or leaked |
| 464 random sessions with resets, and 355 with advisory locks | As directly. The counts of locks after a failover were not judged |

| Find | Now |
|---|---|
| A logical consumer made a stop wait 63 s and lose an unlogged table. The wait was new | [Fixed](unlogged-tables.md) |
| An unlogged sequence went back after direct inserts | Fixed |
| A stop beside a stopped standby waits 30 s and reports a loss | `stop_beside_a_stopped_standby_reports_a_loss` |
| A write whose Parse the proxy had answered was committed, where PostgreSQL gives 0A000. That was new | Fixed. The proxy [no longer answers such a Parse](known-parses.md) |
| `EXECUTE` of a `RESET` that Parse had prepared lost the startup values | It is refused, [also within code](executed-commands.md) |
| A definition that is changed and changed back under a statement loses what it set. So on ea48181 | `change_undone_under_a_statement` |

One of them read the records of the README's losses and wrong answers, and agreed that stock PostgreSQL does the same or that a fix has failed, for all but three.
Each of those has something left to try: a cheaper read-back behind immutable C code; holding up a promotion, or keeping the old links, where the successor has no room for unlogged files; and a signed time in a marker against the false line of `holdfast commits`.
The fixes for two more pass their cases, and were declined because they pin ordinary sessions. Fetching the files of Patroni's hole in the archive has not been tried either.
