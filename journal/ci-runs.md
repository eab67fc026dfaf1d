# Why whole runs of CI failed

Each failure of a whole run, with its cause. [Rare failures](rare-failures.md) has the older ones.

| Run | Commit | Test | Cause | Fix |
|---|---|---|---|---|
| 1 | b2ab7c0 | The linter | A test's file was not formatted | Formatted |
| 1 | b2ab7c0 | `TestAnApplicationRidesThroughACrash/15`, and `network`, `builtin` and `slow primary` of `TestPromisesHoldUnderFaults` | [Starvation](#the-starved-drills). P1 to P7 held, but the clients never worked off their backlog | None |
| 1 | b2ab7c0 | `TestWhatIsUnseenIsReplayedOnlyIfNothingInReachBarsIt` | The product: a monitoring extension barred the replay of all computed SQL | c28db30 |
| 1 | b2ab7c0 | `TestAStatementThatMeetsASchemaChange/pg18` | The test: it wanted the primary to serve 20 reads while one standby was paused. They took over a second, so that standby was left out, and the other rightly served one | The other may serve once `holdfast status` shows that. With reads 0.15 s apart, which forces it, 6 runs of 6 passed |
| 1 | b2ab7c0 | `TestAHeldReplyDoesNotEndItsSessionAsIdle/pg15` | [A race](#a-held-reply-uses-up-the-idle-timeout) between the quorum and the server's FATAL | The test waits until the proxy has read the FATAL. It then passed 20 runs on each version |
| 1 | b2ab7c0 | `TestACommitThatTheServerMiscountsIsNotAcknowledged` | The test: the gate now turns away the second sender that it needs | That sender does not log its command, so the gate misses it |
| 1 | b2ab7c0 | `workers_death_ends_a_patient_drain` | The product: a new worker found no sessions to drain before the keeper had offered any | bf0106f |
| 1 | b2ab7c0 | `patroni_slot_skips_commits`, with no verdict | The case: Patroni promotes nobody if its loop comes between the stall and the kill. That run's logs were not kept, but a pause of 3 s there gave the same message | That Patroni is frozen meanwhile, in `patroni_direct_consumer_has_gap` too. Both pass with the pause |
| 2 | 4f553e9 | `TestTransactionsArriveWholeThroughFailovers` | [A real loss](bugs/subscriber-skips-rows-in-its-first-sync.md), in the subscriber's first synchronization | None. It is a known issue, and the test's faults now begin after that |
| 2 | 4f553e9 | `TestACommitThatTheServerMiscountsIsNotAcknowledged` | The test: the agent now ends a sender that has a standby's name and another role | Its second sender logs in as a standby does |
| 3 | a174877 | "Ten crashes" of `TestHoldersAndListenersWithTheDefaults/15` | The product: [a search of the WAL began in zeros](bugs/search-starts-in-zeros.md) | f831082 |
| 3 | a174877 | `slow links` of `TestPromisesHoldUnderFaults` | [A backlog that the fault did not make](#the-backlog-in-slow-links) | None in the product. The fault tests now run two at a time, not four |
| 3 | a174877 | `TestWhatATransactionCosts/TPC-B` | The test: a proxy sends a heartbeat every 25 ms, and each of its 40 transactions took longer. With 8 ms before each statement, seven of the ten kinds failed so | Heartbeats have a counter, and are left out. With the same delay, every kind keeps its limits |
| 4 | b1f4c76 | `TestTheReadmeListsEachCase` | Two fixed cases still had their rows | The rows are gone |
| 5 | 847ce07 | `TestTwoThousandSessionsRideThroughACrash` | Its clients never worked off their backlog. The host withheld 39% of the CPU time that was asked for, while run 4 shared the machine. P1 to P7 held | None |
| 5 | 847ce07 | `slow primary` of `TestPromisesHoldUnderFaults` | A slow disk caused no failover, and 42 errors. The host withheld 39%, while five other clusters ran. P1 to P7 held | None |
| 6 | be8a3b6 | `TestEveryMutantAppliesAndCompiles` | A fix had changed a line of context in `counts.patch` | cc24062, with the same mutation |
| 7 | 876e990 | `TestPgxSuiteAgreesWithADirectRun/pg15`, for pgx's `TestConnCopyFromConnectionTerminated` | The test: [its neighbours had spent the allowance of replaced backends](bugs/pgx-timers-beside-their-neighbours.md), so a temporary table took over 500 ms | pgx's six timed tests are judged by a run of their own |
| 8 | 5b36681 | `TestWhatOnlyTheServerCanTell` | The test: it wanted a role's name without the quotes that its client prints | f9d920c |
| 8 | 5b36681 | "reads with another's feature" of `TestTheAppMixCatchesAnotherSessionsState` | The test: five sessions are given a feature, which half of them have anyway, and under 2% of reads show it. Most runs found 3 or 4 violations, and this one none | They are given all five features. Eight runs beside load found 14 to 22 |
| 10 | 4a17588 | `TestTransactionsArriveWholeThroughFailovers` | [The crash came in a table's first synchronization](bugs/failover-strands-a-first-sync.md), whose slot the new primary lacked. All else passed, in 29 minutes | f7ab484 holds the end of a first copy until the standbys have its slot, and since 8425c1f the test's faults begin after it |
| 12 | 3af42a2 | `TestTwoThousandSessionsRideThroughACrash`, all ten of `TestPromisesHoldUnderFaults`, and `TestPromisesHoldWithAProductionServersSettings` | Clients waited 2.2 s in the first, and never worked off their backlog in the others. Other work kept the load at 130 to 260 on the run's 25 cores. P1 to P7 held in all 14 drills | None |
| 13 | f053f57 | `TestTheAgentWaitsForACommitThatIsRemovingFiles/pg15` | The test: it stops a backend at an arbitrary moment, this time evidently with a spinlock held. Its own look then waited, until the server panicked over that lock | A round that takes 10 s thaws the backend, and does not count. It passed 20 runs beside load, though none forced the thaw. A reviewer, a model, found it as strict, and that it fails without the agent's wait |
| 14 | 8eb32a2 | `database_limit_starves_its_last_client`, in its direct control | The product: [the agent's visit to a new database took the last place](bugs/own-connections-take-a-limits-places.md) | It visits as a WAL sender |

Run 17, of dbece25, passed in 35 minutes. Of the open cases, 84 showed their bug, 0 passed unexpectedly and 0 reached no verdict. Only the journal has changed since.

Run 16, of d17cdb0, was stopped after 25 minutes with no failure, so that the next could test [a later fix](bugs/notify-hastens-deferred-checks.md).

Run 15, of 533398d, passed in 36 minutes. Of the 65 open cases, all but `stalled_standby_leaves_no_primary` showed their bug. Nothing had been done to fix that one, so it stays open.

Run 14 took 34 minutes, and passed all else.

Run 13 had the machine to itself, took 36 minutes, and passed all else. Each of the 54 open cases showed its bug.

Run 11, of 92502c0, passed in 35 minutes.

Run 12 was stopped after its fault tests, pgx's suite and Patroni's drill. The packages were then run one by one, which found three failures that a whole run would have had:

| Test | Cause | Fix |
|---|---|---|
| `TestWhatATransactionCosts` | The product: since d1f781f each block asked the agent about the catalog, though the event trigger was on | 264dca1 |
| Seed 262 of `TestPromisesHoldForEveryKindOfTraffic` | The product: [`UNLISTEN` after a `RESET` took the block's snapshot](bugs/roles-reach-the-proxys-own-means.md) | a5cedc8 |
| `TestEachRuleForHoldingsHasItsMutant` | The test: the text that a mutant replaces now stood twice in its file | It names the whole expression, with the same mutation |

Run 9, of ba5f865, had the machine to itself from its fault tests on, and passed in 30 minutes. Of the 47 open cases, all but `nologin_ends_idle_session` showed their bug. Nothing had been done to fix that one, so it stays open.

Run 8 shared the machine with other work, took 36 minutes, and passed all else.

Run 7 had the machine to itself, took 29 minutes, and passed all else.

Run 6 had the machine to itself from its first tests on, took 35 minutes, and passed all else. Each of the 53 open cases showed its bug.

Run 4 shared the machine with other work, took 53 minutes, and passed all else. Run 5 was stopped after its fault tests, so that the next could have the machine to itself.

Run 2 had the machine to itself, and took 25 minutes. All else passed, and each of the 54 open cases showed its bug.

## The starved drills

Other work kept the load of 32 cores at 170 to 370, and some process waited for a core 85% of the time. To rule out a slower product, e453cbd and 13d0da4 ran each drill side by side on five shared cores, once, for 25 s at a rate of 200 with no faults:

| Mix | Operations a second, e453cbd | 13d0da4 | CPU seconds, e453cbd | 13d0da4 |
|---|---|---|---|---|
| `app` | 127 | 154 | 66 | 69 |
| `busy` | 200 | 199 | 39 | 37 |
| `busy`, built-in engine | 179 | 182 | 21 | 21 |

## The backlog in slow links

`hide-replica` was charged 13.65 s. But each proxy had given the replica up within 0.9 s, and had it back at 8 s. The median wait was 0.2 s from the first seconds, and the longest came at 30 s, with all nodes whole.
For 40 s the cluster served about the 800 operations a second that were due, with no room to work off a backlog. Even the quickest 2% took over 20 ms. That run's steal and disk were not measured, so why it was slow is not proven. Each drill of the tests now logs them.

The same drill on seven cores of a busy machine, whose host stole 6% to 23% of all its time:

| | e453cbd | a174877 |
|---|---|---|
| Cores in use | 3.7 | 3.9 |
| The quickest 2% | 8 to 18 ms | 6 to 14 ms |
| Longest wait | 1.4 and 1.8 s | 0.9 to 1.0 s, three times |
| Whole after | 6.8 and 13.0 s | 6.6 to 6.8 s |

Half of the CPU time is the kernel's, and the profile's top is waking threads. Side by side on four starved cores, with no schedule, e453cbd ran 311 and 259 operations a second, and f831082 ran 269 and 237.

## A held reply uses up the idle timeout

While a proxy holds a reply, the server counts towards `idle_in_transaction_session_timeout`. If the proxy reads the FATAL during the hold, the client gets 40001 and keeps its session.
If the hold ends first, the client gets its reply, and then FATAL 25P03 before it has been idle for that long. In the failed run the session ended 17 ms after the server's FATAL.
Nothing has committed by then. [The client now gets that time back](bugs/held-reply-uses-up-the-idle-timeout.md).

## A transcript that counted on an occasional pin

`pinned-session-reads-a-name-late` of `TestTranscriptsWithACutConnection` got 0A000 in two runs of its package, before any cut.
Of a database's pins by advisory lock, six at once and then one in 20 s [get a backend without others' settings](primary-cpu.md). The earlier cases spend those, so this one passed or failed by how fast they had run. The refusal is the documented one.

A build that grants none gave the same failure, and failed no other transcript that pins or takes an advisory lock, on PostgreSQL 18.
The case's steps and answer are now `TestAnOccasionalPinTakesABackendWithoutOthersSettings`, on a cluster of its own, which that build fails. The transcript pins by a temporary table, which always gets such a backend.

## Autovacuum bars a replay that rests on anything

`TestWhatIsUnseenIsReplayedOnlyIfNothingInReachBarsIt` got `rows_changed` in 2 of 7 runs beside load, and always with a pause before the crash.
Computed SQL is replayed only if nothing has committed since, and autovacuum's `ANALYZE` commits. The refusal is right, since such SQL may have read the statistics.
The test now runs without autovacuum, as `TestMoreIsReplayedIfNothingHasBeenCommittedSince` does, and passes with a pause of 70 s on both versions.

With an `ANALYZE` of three catalogs ahead of `KillPrimary`, 30 other tests of `test/commit` and `test/protocol` passed, run for PostgreSQL 15 alone. Not tried: the random programs, the transcripts, the cuts at every message and the other packages.

`trigger_state_lost_with_a_commits_reply` failed 2 of its first 20 runs beside load, with FATAL 57P01 after an acknowledged commit. It thawed the standbys without waiting for its terminate to end the commit's wait. With that wait it passed 60 of 60, and still fails on 92502c0.

## Commit 8684e38c

Its product had passed a whole run. The next failed in `slow primary`, where one statement was refused after 10.109 s. That was the product: [a request that had yet to be sent](slow-failures.md#a-request-that-had-yet-to-be-sent).

One later run filled the disk, beside a build cache of over 70 GB. Each package's test program links PostgreSQL's parser, and the relay alone now has dozens.

A run of 2789b66b failed in the simulation, on the product: [an advisory lock was counted twice](counted-locks.md#a-step-that-was-counted-twice).

## Commit 3ad5761b

It had passed a whole run, and the next failed twice, both times on the product.
A terminated write ran again, [in the 13 s that were forgiven after a promotion](one-door.md#the-count-of-terminates).

PDO's held cursor got `rows_changed` in a cluster that was seconds old. To excuse the commits that the cursor did not see, the new primary needs a horizon from before they began.
A standby's agent asked for one only once a second while its server was starting. Of 18 runs with the horizons logged, none failed, but in 7 the first came after the test's schema had been made.
The failed run's logs were not kept, so that cause is inferred. The agent now asks as soon as it finds the standby streaming.

## Commit ec23977a

It passed on an idle machine in 36 minutes, of which the last stage took 18. That stage has grown by the cases and tests of regions, logins, generated values and reads within blocks.
A run of a742a46c beside a load of 100 to 170 passed its first three stages, and was stopped in the last. That stage alone, on b9a77af0, found memory that the forecast kept uncharged, and a mutant that no longer applied.

## Commit d38b1521

An earlier run, of 996ebb41, stopped at the linter, for a file's format. This one passed its first four stages, and two cases then reached no verdict. Both had faults of their own.

`stopped_clock_reads_stale` kept a pointer into libc in a file that the keeper and the worker both map, so the keeper always crashed, on 18bf6ada too.
The case passed only because [a worker served without a keeper](bugs/worker-without-a-keeper.md). Its library now makes the system call itself, and it passed 20 of 20 runs beside load.

`cut_move_loses_subscribed_rows` left neither region serving in 3 of 6 runs beside load. We take that for the cut at the moment of the change, which the manual states, since the home's agents followed the far winner when they woke.
The case again powers the far region on after 20 s without a primary, and still wants every row. Such a run does not test the fix.

`bulk_load_stalls_every_commit` and `failover_backlog_never_clears` did not show their bugs on the idle machine. Nothing was aimed at them, so they stay open.
