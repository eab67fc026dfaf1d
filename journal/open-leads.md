# Leads that have no case yet

The testers, all models, saw these and did not find a cause or write a case. Bugs that have a case are among the [known issues](../docs/known-issues.md).

| Seen | How often | What is known |
|---|---|---|
| A prepared call of a function that splices free text got 08007 with no fault, 4 s after a switchover | Once in 16,021 transactions of random sessions, on a5cedc8 | Neither the server nor an agent logged an end of its backend, so the proxy probably gave it up. 534 such calls beside DDL did not repeat it |
| One Query that made about 60 schemas got 08007 with no fault, and its verdict had 3 to 186 ms | Three times on starved cores, two of them with three clusters on two cores | In the run that was traced, the event loop had just stood still for 3.7 s, and the lease had lapsed. `Frontier.KeptUp` dated the outage from 10 s earlier, as it does for lapses in a row, so the request had no time left. `awaitsCatalog` then gave the backend up, and the verdict came too late. How much of the stall is the proxy's own work is unknown: such a Query took 2 s of its CPU time. Stopping the proxy under short DDL did not repeat it |
| 57P03 after only 4 to 7 s, for a Parse and its Execute, as a partition ended | Three times, once without starvation | Nothing |
| 57P03 2.1 s into a block after a hung worker, and others after 8.9 s. In the same check of clients' records, 406 requests took over 10 s and a cancel was lost | One run of 18 faults | The checker itself ran up to 6.5 s late. No check of data, locks, notifications or cursors failed |
| In `TestWorkOnAnotherServerIsNeverRepeated` on 18, a block's first write was sent on two connections | Once, at e4039b1, beside two other packages | The log shows that its replay was refused, and the other server was not visited twice. [It did not recur](../experiments/leads) in 808 such blocks on 138 clusters, with a slow tap or beside DDL. The test counts from the first write again, and would show both sends |
| In an upgrade of agents from e453cbd on PostgreSQL 15, all dropped the proxy, the primary changed once more, and a transaction got 40001. Another cluster did not open again | Once, at a load average of 370 | Starvation was not measured |
| With a standby's `agent.dir` stalled, a crash of the primary's server left three nodes without a primary for the 30 s that were watched | Twice in two | Probably that standby cannot vote, and the two others are no proof that they have every commit, as one has restarted |
| In `TestHoldersAndListenersWithTheDefaults`, a session got 08007 with no new election, and then 08006 for temporary tables | Twice, with four clusters on two cores | It was probably a lock's waiter. Failovers took up to 8 s there |
| Four of 12 busy holders of advisory locks got 08006 at the postmaster's death, on the loopback, with its agent paused for 0.3 s | Once in eight kills, with six clusters on five cores | It is not [the reset](bugs/busy-lock-holder-at-a-postmasters-death.md). The proxy may have been late for the replays |
| A client sent five writes, a FIN and a reset as the worker died, and none was stored | 2 of 360 clients | None had been acknowledged. It may be [the fix's limit](bugs/reset-hides-the-last-input.md) |
| A session got 08006 at a worker's death, after a `set_config` with a computed name had failed with 42602 and it had read that name | Five times in five | Without that death it goes on |
| A lone write gets 40001 as interrupted too often | Twice, on starved cores | Its client had an `idle_in_transaction_session_timeout` of 100 ms, which the proxy's own block used up |
| psycopg 3.1 raises `IndexError` in place of 40001, as it leaves a pipeline after a failover | 2 of 36 runs of `pipeline_error_taken_for_notice` | By its source, it expects one result for a Sync, and fails so if an error comes before it has finished sending. That was not shown on a direct connection. The application gets an exception either way |
| asyncpg's pool got 08003 under faults | Four times, in about 70,000 transactions of all drivers | Nothing had been stored |
| Two sessions that were due to end showed no FATAL | In one overloaded failover of three | [It did not recur](../experiments/leads) for 768 such sessions in 24 overloaded failovers |
| With `pg_logical_emit_message` revoked, `VACUUM` gets 08007 and its session ends | Repeatable | The manual says so. The barrier behind the statement is refused. No fix was tried: a test ahead of it belongs in the prelude, whose errors also end the session |
| `holdfast check` keeps a warning of the archive for a former primary under Patroni, and with no proxy once said that no standby served reads | Once each | Nothing |
| "A switchover" of `TestHoldersAndListenersWithTheDefaults/18` failed | Once, on three cores at a load average of 170 | Its 50 reads of a temporary table outlasted the switchover's wait |
| `standby_dies_before_its_vote` timed out | Once by itself, and once with four other cases at a load average of 270 | Nothing |
| A savepoint command in a request of over 64 KiB gets 40001 in a lost block | Repeatable | A checkpoint keeps no more of an unanswered request |
| A `BEGIN` in a named portal gets 40001 at a failover, and leaves a failed block | Seen | Nothing |
| `COMMIT AND CHAIN` of a repeatable-read block that has only read gets 40001, if it was under way or `BEGIN` did not give the options | Repeatable | The chain's options are not known then |
| A setting's name that the server computes passes the limit of 1,024 bytes | Seen | Whether the proxy keeps it is unchecked |
| `holdfast check` briefly reports a gap in the archive after `archive_mode` is turned on again, despite a new backup | Once | Nothing |
| `holdfast check` passes a `shared_preload_libraries` that is not installed | Seen | The next start fails |
| `TestStateIsReadBackOrItsUseFails/pg18` failed as its proxy was killed during the cluster's start | Once, beside load | Its keeper, over 3 s old, got SIGKILL, and not for lack of memory. No deadline of the kit sends that during a start. Another cluster's `KillServer` or `KillProxy` could, if an id were reused during its search of `/proc`, which took up to 0.9 s beside load. None of 300 ids that it listed had gone by then |
| `TestASlowRestartOfItsAgentLeavesThePrimaryInPlace` got 08006 | Once in seven, on overloaded cores | The proxy had no link to the agent for over 3 s |
| In the set-up of `old_disk_revives_primary`, the standbys did not take over in time: "the database system is not accepting connections" | Once, beside 15 other cases | Nothing. It then passed three times on an idle machine |
| `scripts/demo` failed, as its clients never worked off their backlog. P1 to P7 held | Once, on 18 cores that ran about 20 other clusters | It passed minutes later, with those gone |
| A lone read of custom settings got 53300 after 10.06 s, and another 57P03 after 10.04 s, as a majority came back | Twice in one outage, beside a load average of 170 | The checker ran at most 50 ms late. The proxies' lateness was not measured |
| A keeper ended a worker as hung, with no fault aimed at it | Twice in one run, beside a load average of 270 | One was in the garbage collector's pause. The other's event loop was running, and left no stack |
| Pipelined requests are answered after up to 10.28 s, when a primary comes just before their limit | Six, in one outage of 9.2 s, on cores that were not starved | [Time behind an earlier request does not count](bugs/pipelined-requests-wait-in-turn.md), which P7 does not say |
| A write by `format('update %I ...')` gets 08007 at a failover, with no trigger that splices free text | At least twice in random sessions, on 8eb32a2 | One try beside an unused function with free text did not repeat it. The checker now exempts it |
| A batch with `SAVEPOINT` outside a block, and then a Parse, gets 08007 at a failover | Twice | Nothing can have committed |
| DDL gets XX000, "cache lookup failed for function", if it runs just as the agent drops the event trigger for `holdfast.event_trigger = off` | 1 of 40 drops beside constant DDL | [Two cases met it](rare-failures.md). It is PostgreSQL's race, and the statement can be run again |
| After temporary DDL and a change of `DateStyle`, a prepared date constant kept its first meaning, where PostgreSQL apparently parses it again | 2 of about 760 random sessions | One was tried on 92502c0, which does the same |
| A renaming of `holdfast_agent` is not undone if another role takes that name first | By reading | The manual says not to |
| An upgrade from e453cbd had 57P03, and a failover 31 s after the primary's SIGUSR2 | Once in eight, at a load average of 250 | It was stopped before its data was checked |
| In `old_log_hides_truncation` the node took 19.4 s to come back, where 25 s are allowed | Once, beside load. 27 other runs took 1.3 to 3.0 s | Nothing |
| `holdfast check` failed with 42704 beside `DROP DATABASE`. It reports an error for a database in `MULE_INTERNAL`, and for an unlogged table whose name is not UTF-8. It gives the wrong reason for an invalidated slot | Seen | The first is probably the audit's query of collations |
| `holdfast commits` took 20 to 25 s behind a log record of 60 MB | Seen | Nothing |

Not reproduced: consumers stuck on seven nodes, in over 45 changes of primary; one SIGUSR2 that started two upgrades, in 8 tries; 40001 for a key violation at `SET CONSTRAINTS`;
40001 under a short `statement_timeout` beside DDL on 15; psqlODBC's HY000.

Not tried: held cursors under load at a failover; an orphaned backend's advisory lock without the gate; stalled disks under the log and the tables.

## Tests that failed without a known cause

All failed at 4e78ca2, in one run at the lowest priority beside a load average of 300 to 440. Starvation is likely, but was not measured for any of them, and a later pass does not show it.

| Test | What happened |
|---|---|
| pgx's `TestCancelRequestContextWatcherHandler` | 57014 for the statement after the cancelled one. pgx stops waiting for its cancel when the query ends, and sends the next 200 ms later. Two of its other subtests then took over 1 s for a query of 10 ms, so the cancel probably was that late, which does the same directly. The repeated signals of 4424759 are unlikely: a backend gets nothing while one is on its way, and none of 3,189 cancels that were waited for hit the next statement |
| Four transcripts on 15 | One took over 20 s for 300 pipelined commits. The next three met duplicate keys, probably from the rest of those |
| `TestCutAtEveryMessageOfAnAsyncCommit`, `TestClosedStandbysStillElectAndFollow`, `TestThousandTransactionsPastTheJournalCap`, Patroni's `TestDrill`, and a few more | Not diagnosed |

Two more failed on five cores that also ran up to six other clusters and the linter. Patroni's `TestDrill`, with a `retry_timeout` of 9 s that was then taken back, served 93 of its 400 operations a second, and four requests broke P7's 10 s.
`TestWorkerDiesAtEveryMessage` or its `async` form got errors other than 40001 and 08007, for blocks that had stored nothing, when new workers took 3 to 4 s to start. Their code was not kept.

## Tests that lack their 20 runs

These were repeated on 876e990's product, up to 14 clusters at once on six cores.

| Test | Passed | Failures |
|---|---|---|
| `TestNoConsumerBeginsBeforeItsSlotIsJudged` with `TestLogicalSlotsOutliveAnUnseenSwitchoverButNoFailover` | 19 of 20 | 57P03 in the second's set-up |
| `TestWhatATransactionCosts` | 14 of 14 | |
| `TestATableThatHasLostItsSlotCatchesUp` | 12 of 14 | Its `ALTER SUBSCRIPTION` got "tuple concurrently updated", probably from a worker's `disable_on_error`. It now enables only a disabled subscription, and that half passed 15 of 15 |
| The archive's tests in `internal/agent/postgres`; 22 of the newest cases in `test/known/fixed` | 4 of 4 | |
| `TestStateIsReadBackOrItsUseFails`, `TestWhatOnlyTheServerCanTell`, `TestRandomChangesThatNoTextShows` | 3 of 3 | |
| `TestWorkerDiesAtEveryMessage` | 2 of 3 | 57P03, when new workers took up to 7 s |
| `patroni_direct_consumer_has_gap`, `patroni_slot_skips_commits`, `patroni_copy_misses_changes` | 4, 3 and 2 of 4 | No verdict: a server closed the case's connection |
| `TestPgxSuiteAgreesWithADirectRun` | 6 of 6 | A seventh was stopped. Several of its tests had failed directly |
| pgx's six timed tests alone | 25 of 30 | A read of 250 ms passed its limit, in runs whose reads of 10 ms took up to 360 to 570 ms |

All failures but one of the subscription's came in the busiest minutes, when clusters took up to 17 s to open. Starvation is likely, and not proven. The replay's new rows in `test/commit` were not repeated.
On 87b49a5, the 26 cases that had joined `test/known/fixed` since 876e990 each passed 20 of 20 runs beside load. `reset_all_leaves_a_value_to_strangers` has had 16, and several new Go tests 10 or fewer.
On a5cedc8, 18 more of the newest cases passed 20 of 20 beside load, eight passed six more runs, and the two new tests of `test/commit` passed 20 of 20. `TestTheDrillsHoldersAndListenersGoOn` has passed 10 of 10, and the two new steps of `TestAdvisoryLocksAcrossAFailover` have had five runs.
Earlier, `TestLogicalSlotsOutliveAnUnseenSwitchoverButNoFailover` failed three times with 110 runnable threads on four cores. `TestNoConsumerBeginsBeforeItsSlotIsJudged` failed once in 48, when Patroni demoted its primary, as a pause of etcd makes it do.

## From a line of work that was lost

Commits 0aaa660 and 374adea never reached this history, and their code is gone.
Two tests failed there once each, for unknown reasons: `TestTheBudgetHoldsInPgStatActivity`, with 13 backends of 12 as a proxy thawed, and `TestRandomProgramsWhileBackendsChangeHands` on 18 with seed 70.

## Left by the checker on commit 10bb769e

Two runs on commits 1e189d2f and b9a77af0 had failed beside a load of 90 to 210 on 32 cores. They were [repeated on cores of their own](checker.md#with-the-shortcuts-on-commit-10bb769e), with 1.2 million acknowledged writes and none lost.

| Then | Now |
|---|---|
| 1,268 requests over 10 s, in 19 faults | 23 in 203 faults, of which the checker caused up to 15, and none over 12.2 s. So most of the earlier ones were probably starvation |
| 283 refusals at 8.6 to 8.8 s; two lost cursors; a lost cancel; a block ended by a drain | None, though only one drain was played |
| 40001 for an unanswered write at a worker's death | Repeated. The load's own direct terminates explain it, as the manual says |
| 55P03 for a plain read | The checker's own. In each of 20 more, the load's `ALTER TABLE` on that table had been under way for the whole `lock_timeout` |

These are open.

| Lead | How often | What is known |
|---|---|---|
| A switchover beside a busy far region gives 57P03 | About 120 requests in ten switchovers | They took up to 20 s to find a moment with no transaction. Nearly all of the errors were the far proxy's, which was already giving 53300 |
| A request that starts at its last moment is answered after 10.05 to 10.09 s | 4 requests in one outage | Seven nodes had a majority again 9.35 s into the wait, with cores 80% busy. Those that were still queued at 9.5 s were refused in time. These had started, and took over 0.5 s. Only a refusal from 9 s on, or 08007 for a running write, would cover that. Either turns answers into errors, so neither was built |
| A keeper that is killed just after it has replaced a worker is not replaced | Once, on commit 8de924ac with seven nodes, at a load average over 100 | The new keeper said "no worker has come to this keeper" 0.9 s after it had taken over, and exited. For a minute each start then got "address already in use", while the worker served on. When that worker was killed, its clients' connections closed. The same run lost one cancel and one small cursor, and was stopped before its record was judged |
| A far proxy answers or refuses after up to 10.6 s | 15 requests in 11 faults | Some take no lock. Round trips on the link probably do not count as waiting |

## From the last runs

| Lead | What is known |
|---|---|
| `TestTheBudgetHoldsInPgStatActivity` fails about one run in five at a load of 100 to 170 | It counts 13 backends of 12 when the agents take a starved proxy for gone, or waits in vain for a proxy to want the whole budget. Taking out ad47aa8f did not end either. It passed 12 of 12 on an idle machine, and was not compared with the earlier release |
| The `app` mix is a fifth slower than on ea48181 through one proxy core | [Three runs each](../docs/performance.md#an-applications-traffic-beside-direct-connections), whose ranges overlap slightly. It is no slower than on 10bb769e: 4,806, 2,127 and 2,965 against 4,873, 1,959 and 2,415. That is 1.0 to 1.1 times direct on a calm host, and 0.6 to 0.9 when the host withholds CPU |
| A fleet's writes stood still for 10 s, 3 s after a failover | [Once, on separate machines](where-the-time-goes.md#what-that-left-open) |
| An overloaded `orm` fleet dropped seven sessions and broke P7 once | Its host withheld 23% of the CPU. Holders of advisory locks are the likely seven |
| An adopted database keeps Patroni's physical slots, which hold WAL | `assess`, `check` and `status` do not name them, and `pg-upgrade` drops them silently. The manual says to drop them |
| The demo can say that no transaction was interrupted, beside two errors of 40001 | Two of four runs on the built-in database, on an idle machine. The report counts only within an outage that it has found, and probably misses one as short as 60 ms |

## From drivers on a full pool, and from rebuilds

Testers (models) saw these on commit 18bf6ada, and none has been traced.

- One pgx block got 40001 "shortage of backends" with no fault.
- `FETCH 2 FROM held; INSERT ...` gets 53300 with the cursor advanced, so a retry skips rows. `CLOSE c; DECLARE c ...` leaves it closed.
- psqlODBC got 42P05 twice after a refused Describe, and psycopg 3.1.7 got 26000 after a pipeline's prepare was cancelled.
- PDO twice returned a short result from a scroll cursor, probably after an error that it dropped.
- `pg_basebackup` of a rebuilt standby failed twice: for a missing segment, and probably for a stale tablespace link.

## Under Patroni

From [the checker's runs](checker.md#under-patroni) on commit 18bf6ada, and from reading.

| Lead | What is known |
|---|---|
| Waits of up to 19.3 s, nearly all of requests that take locks, and three early 57P03s | On three overloaded cores, and not traced. Under light load no wait passed 10 s in about 108,000 cases, once a workload's own sleep is left out |
| The cluster did not recover after a partition, three times | Patroni 3.0.2 hung once in its own `txid_current()`, and once in a demotion. The third node that did not rejoin was not traced |
| `ROLLBACK TO` in an outage left `application_name` reported as before | Once. Probably since savepoint commands only appear to work then |
| Only Holdfast's own agent has the fixes for `rewind_recopies_template`, `standby_crash_recopies_template` and `stalled_standby_keeps_reads` | Not run under Patroni |
| A long routed read may hold up a promotion for 30 s | Patroni leaves `max_standby_streaming_delay` at 30 s, and `hot_standby_feedback` off. Not run |
| Backends that outlived the agent's restart could also exceed `backends`, keep locks after a 40001, and run a `setval` late | Argued from `agent_restart_rerun_meets_its_own_locks`, before its fix |
| `holdfast status` said "only 1 of 3 agents agree" for 45 s after a partition had healed | It was the barrier that waited |
| `TestAWriterIsReplayedOnlyOnceItsServerHasEnded` got 40001 (`locks_lost`) after the kill of the primary's server | Twice, on commit 8ea99784 at a load average of about 250. In the run whose log was kept, the failover took 12.5 s. The cause was not traced |

Not run: Patroni 4 and quorum mode, five nodes, logical consumers, forced failovers and the staged scenarios. `PAUSE` with a switchover was played twice, without a check that it gives no 40001.
