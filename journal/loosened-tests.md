# Promises that were narrowed, and tests that were eased

A model that wrote none of them read each change against the code. *Restored* means that the strict form is back. *As strict* means that the old form was wrong, or that nothing was given up.
*Narrower* means that something is still not promised or not tested.
Those rows stay because the product does not meet the strict form, because that form was wrong, or because it would fail now and then on a loaded machine or take minutes.

| Commit | What was eased | Verdict | Why |
|---|---|---|---|
| c39706a to 51a8830 | P7 needs a proxy and a network that are under 0.5 s behind | Narrower | A process that does not run cannot refuse in time. The drill holds to exactly 10 s, and the README's known issues have [the misses](../README.md#known-issues) |
| eee83ca | P7 counted for each transaction of a request | Restored | They share the 10 s. A wait of under 0.1 s does not count against the next |
| 0a679e0 | Under overload, P7 is checked only with drivers that send one request for a statement | Narrower | The drill times a driver's call, and P7 is about a request. A Parse and its Execute share the limit, but a call can hold more than those |
| 4fb29fa | 53300 after a failover, while nodes are being copied | As strict | A refusal in time keeps P7 |
| 276fb3d | 53300 if the primary was lost for under a tenth of the wait | As strict | It and 57P03 both say that nothing ran |
| 2234201 | A silent proxy's clients wait for their TCP timeouts, and the check was rerun at a quarter of the rate | Narrower | Nothing can answer for a dead host. That run was not repeated at the old rate, since one machine cannot cut a proxy's power |
| 515e069, a628642, 8d974ce | A standby can count twice | Narrower in one of three ways | [Old servers](bugs/left-by-the-first-release.md) and [Patroni](bugs/patroni-servers-word.md) are fixed. [A WAL sender that stands still](bugs/standby-counts-twice.md) can still show a commit early |
| fc0c8a3, b43ff34 | The agent may read its server's entries in `/proc` | As strict | Killing both agent and postmaster is tested. An agent that runs as the server's user or as root meets the assumption |
| b43ff34 | Under Patroni, a copy of a disk that is under 0.15 s old | Narrower | The agents' record of what was safe is that old |
| 8bf327b | 08007 after a request's earlier commit; a lone read is rerun at any level | As strict | 08007 is then the only true answer. A read of which the client has seen nothing is no replay |
| 8bf327b | The connection closes in the middle of a large row | Narrower | The protocol has no error within a message. [It takes over 16 MiB](bugs/large-row-cut-silently.md), or a shortage of memory |
| dea3c98, dd9f01a | The README's wait grew to seconds, and the promises are for the proxies' clients | Narrower | It gives what was measured near capacity. A direct connection gets PostgreSQL's own word |
| 3dc1b12 | An older session's `READ ONLY` level | Restored | [Fixed](bugs/replica-shows-through.md), and gone from the manual |
| 539eaa0 | NULL after `RESET ALL` | Restored | [Fixed](bugs/null-or-empty-setting.md), and no longer an expected difference |
| 1ea5518 | A first Execute counts as a later one on 18 | Narrower in two rare forms | [The usual form is fixed](bugs/first-execute-counts-as-later.md). The manual has the rest |
| 21850d9 | The proxy answers a lone Parse while the pool stands still | Narrower | The error comes at the first use. The alternative is that a program with one thread waits for itself |
| 51dc367 | A deferred trigger's notice is lost with its commit's reply | Narrower | [Only the backend had it](bugs/small-differences.md). It is a known issue, with a case |
| 1a68384 | The 2 s limit for 2,000 sessions, and the share of reads on a replica | Restored | Both are in the tests |
| 8204770, 3f76f73, 57168fb | Tests with limits on waits run alone | As strict | The limits are the same, and are not promised on a starved machine. Below 16 cores the rate is lower |
| d9f0afc | The rolling upgrade's `failure_timeout` of 30 s | Restored | It has the default |
| d9f0afc | The budget counts backends that two looks show | As strict | One look can list both a backend and its successor. An excess that lasts less than a round trip goes unseen, as it nearly always did between looks |
| d9f0afc | `SHUTDOWN` may go unanswered | Restored | [The product was wrong](bugs/shutdown-goes-unanswered.md) |
| 6462e26 | A commit with no ParameterStatus, if 08006 follows | As strict | The old test wanted a value that was lost. The new one requires all else to match, and a FATAL that names a setting |
| a25bdec | The diverged standby's data was deleted under Patroni | Restored | It keeps its data. A restartpoint past the fork comes first, since Patroni 3.0 may judge by the control file alone |
| 3328eca | No literals that depend on `DateStyle` in random sessions | Narrower | The old test was wrong, since the direct side gave two answers. `keeps-the-settings-it-was-parsed-under` has such literals, but not in random company |
| b2dce59 | No Describe in a failed block | Restored for two names of four | [The product was wrong](bugs/bind-and-describe-in-a-failed-block.md). The other two can be the unnamed statement, an `EXECUTE` or a `FETCH`. With all four, 93 seeds without faults passed once on PostgreSQL 18. That was not kept, since the manual allows the difference |
| aea29df | Random programs of 30 steps | Restored | They have 40 again |
| a2da1ba | P2 does not blame a reply that the driver rejects | As strict | P7 blames it, so the run still fails |
| a14a6fd | The benchmark did not count P7 | Restored | It counts all seven |
| 3b1a937 | Clients work off their backlog before the next fault | Narrower | The old figure charged one fault with another's wait. A backlog that does not clear fails the run, but no fault now starts in one |
| 95cbcb2 | The demo's rate follows the cores | As strict | It is the same from eight cores up |
| 5f0e4bd | A newcomer has its even share in 1.5 s, not 0.5 s | Narrower | [A trade](budget.md) for shares that do not swing. The test also requires a floor within 0.1 s |
| 3599dc4 | Pauses kept the fork test's reads on the standbys | As strict | The old test was wrong, since the primary rightly serves a lone client. It now has 16 readers and no pause |
| 3c083c2, 919b449 | The cut in a result is aimed five times at most | Restored | It is aimed until it hits the run that the client sees, and the test fails if it never does |
| 89ca027 | The brake's test stops the replayer first | As strict | The old one hoped that the writer would win. The checks are the same, and the brake must also come off |
| 2f92f34 | The steady writers ended before the crash | As strict | The old test forbade the 08007 that a write under way rightly gets. They now go on after the promotion, for the old 500 ms |
| a02c0d1 | A client must pause three times as long to lose its place | As strict | The rule changed, to a tenth of its wait. The pause is one and a half times that |
| 895b50e | The reference dump is taken again after a promotion | Restored | It must equal the first, but for the positions of sequences |
| 0e20b8c | `EXPLAIN` has `buffers off` | As strict | Those counts depend on the backend's caches, directly too |
| c88f3ed | 15 of pgx's tests differ, and one is not run | Narrower in two | One wants protocol 3.2. `TestListenNotifyWhileBusyIsSafe` takes minutes and is still not run |
| None | The independent check ran at lower rates, allowed the close in a large row, and restarted the servers in an upgrade | Narrower | The close is a known issue. The restart is a step of the changelog's. That check is not in this repository, and its rates were not compared |
| 0cdb5d2 | `TestResultIsCutInTheMiddle` has no other work beside its replays | Narrower | The old test was wrong: such a replay may rightly get 40001 after a second. `TestReplaysAcrossTheFleet` has other work, but no cut result |
| None | The mode tests' `failure_timeout` of 5 s | Narrower | It was restored, and [is 5 s again](#for-slow-cores). Several tests in `internal/agent` that forbid a failover have the 5 s too |
| None | `putOffALoss` | Restored | It is gone, since a lost block keeps its savepoints |
| ac1669f | No lone `RELEASE` in `errors-and-savepoints` | Restored | It must succeed, and the next statement must get the 40001 |
| None | In `deferred-new`, a direct connection can see the commit early | Narrower | The trigger itself turns the wait off. To fire it earlier [gave wrong errors](bugs/own-deferred-trigger-run-early.md). No client of a proxy sees it |
| b21374e | In `TestClientsWorkAcrossAFailover`, every driver made its tables before any opened the block that is interrupted | Restored | [Unrelated DDL no longer bars a replay](narrower-refusals.md) |
| None | `a-count-was-not-shown` lets a replay be tried | As strict | It must still get 40001 and store nothing. Its [guard](narrower-refusals.md#by-row) now finds the new row |
| None | `TestALevelRaisedByAReloadIsNotReplayed` sends a query before its `COMMIT` | As strict | The `COMMIT` of a block that has only read is now acknowledged |
| 23639e3 | `TestOverloadLevelsOff`, `TestEarlierCheapWorkDoesNotExcuseAnOverload` and `TestWorkThatHasBegunIsNotTheOneRefused` allow a wait of 5.1 s, not 2, and of 9 s with a failover, not 3 | Narrower | [Early refusal was the bug](bugs/steady-clients-refused-early.md). They hold to the rule that is left |
| 800b305 | `old_disk_and_file_serve_alone` issues the credential again | Narrower | Its old form still fails, and runs as the open case `old_disk_file_and_credential_serve_alone` |
| e96a80c | `nologin_ends_idle_session` was deleted | Restored, as an open case | [It still fails](bugs/nologin-ends-a-session.md) |
| de73797 | `proxy_dies_after_commit` kills only the keeper | As strict for a worker | `TestWorkerDiesAtEveryMessage` kills the worker at each message of a commit, and compares the reply with the rows. If both processes die, the connection closes |
| b42c8f4 | `failed_call_makes_setting` and `skipped_set_beside_a_handler` accept 55000 | Narrower | A direct connection gets NULL. Only the first such session may be refused, and the wrong value still fails |
| 9fb0dfe | `direct_alter_system_lost` and `refusing_standby_wins` accept an `ALTER SYSTEM` that fails | As strict | The promise is for one that succeeded. A sound value must succeed, and no node may keep the value that a standby refused. The second case no longer reaches its failover |
| 9206b2b | `refound_overwrites_history` accepts a cluster that asks for a `restore_command` | As strict | It must then open with one, and both timelines must restore |
| 14fc0fb, 440ee50 | The drill allows 08006 for holders and listeners at a failover | Narrower | The product gives it there at times. The drill forbids it at a switchover and where no failover is due. `TestHoldersAndListenersWithTheDefaults` forbids it in ten crashes, but under little load |
| 6dea576 | The two stalls in `TestNoNeedlessFailover` are 2.3 s apart, not 0.1 | Narrower | The old form fails: a primary that stalls so [hands over](../docs/node-failures.md#slow-nodes-and-links), which `TestASlowPrimaryHandsOver` requires |
| fe8e8b4 | Replays that must be refused for a namesake or a new grant | Restored | `TestAWriteIsNotReplayedOnANamesake` has 13, each in its own database |
| fe8e8b4 | Replays that must outlive unrelated DDL | Restored for six | `TestAWriteIsReplayedBesideNamesThatItCannotMean`. Three now get 40001: a qualified name beside a new namesake, a write beside a grant on a schema, and an operator beside a new extension. A new tenant ahead of a write's first Sync is not tested |
| d581a6f | The tap does not count the successor's warming | As strict | A request that executes a text counts as before |
| 850fae9 | A read's counts leave out a replica's probe | Narrower | A probe ahead of every read would go unseen. That would cost only time |
| b12ae56 | Pages that keeper and worker share count once | As strict | They take memory once, and the bounds are the same |
| None | CI runs neither the pods' test nor the real programs, and only PostgreSQL 15 and 18 | Narrower | `scripts/pods` and `scripts/applications` are run by hand. Real Kubernetes nodes, systemd, Patroni 5 and Debezium have never been tried, and the drill [can miss a broken lease](checker.md) |
| 395641c | CI ran no case of `test/known` | Restored | It runs all of them |
| d2f2962 | `TestTheAgentsSchemaCheckSeesWhatAPollHasSeenFirst` was deleted | As strict | The shortcut that it tested is gone. `TestALookVouchesOnlyForWhatItHasRead` is unchanged |
| 006bf14 | `TestAVerifierIsRevealedOnlyForItsClient` uses the pass that was asked with | As strict | The old test was wrong about a slow login, which is now a case of its own |
| 97bdfbd | pgx's suite runs one version at a time, and fewer packages run at once | As strict | The tests and their limits are the same |
| 9680765 | Savepoint commands may succeed in a lost block, in `TestAnErrorCannotBeMissed` and the relay's simulation | As strict | [The rule changed](bugs/nested-block-loses-its-outer.md). Work and `COMMIT` must still fail after them, and so must a second `ROLLBACK AND CHAIN` |
| 2c4d4e6 | `TestAStandbyWaitsForItsSlot` looks for the audit's warning on a server with no gate | As strict | A gated server must now turn that standby away |
| f55a6cc | `TestATableThatHasLostItsSlotCatchesUp` locks the table's row before the failover | As strict | The old primary could otherwise mend the table first. The checks are the same |
| 00840e2 | `patroni_cancelled_worker` waits until the agent has seen the worker | Narrower | The time before that is the open case `patroni_unshielded_worker` |
| 00840e2 | Two cases of Patroni's slots accept a consumer that is refused its plugin | As strict | It must have been sent nothing. A stream with a gap still fails |
| b2ab7c0 | `TestASessionKeepsWhatAnUnknownTriggerSets` computes three names | As strict | Names that are spelled out are now read back, and the test is for those that cannot be |
| 32ab136 | `standby_counts_twice` passes over an attempt that loses its connection | As strict | It now needs an attempt that held the sender, where it used to pass with none. It failed 3 runs of 3 with the gate's wait taken out |
| None | The relay's simulation always retook unproven locks | Restored for the holders' scenes | They also run with the default. Random traffic still has the option on |
| 4424759 | `TestASignalThatFailedIsSentAgain` ends the write once a signal lands | As strict | A real write ends then too, and still only one signal may reach it. One that goes on must now be signalled again |
| 481ca7c, 9545ddd | Two new tests of listeners notify only once the proxy is listening again | Narrower | Each failed 1 run of 20 without that, at a load of 180. A listener whose proxy is late gets 08006, which is a known issue |
| 80d8529 | A test of the archive waits for the standby's current mark | As strict | It waits for more than before, and checks the same |
| d12d7bb | A write that reads a sequence's row must count as chance | As strict | That bars more replays |

The edits in [the first run's table](ci-runs.md) were read by another model than their author. Those of the Patroni cases and the second sender only restore their scenarios, and the schema test still rejects the paused standby and the old definition.
`TestAHeldReplyDoesNotEndItsSessionAsIdle` is narrower: it now forces the order that works, and the other is a known issue.

The tests in `test/streams` are restored: their faults no longer wait for the subscriber's first synchronization, since [the loss there](bugs/subscriber-skips-rows-in-its-first-sync.md) is fixed.

`TestWorkOnAnotherServerIsNeverRepeated` counted a block's connections only from the crash on. That is restored, and it still demands exactly one visit for each block before the crash.

## The set-up of the fixed cases

`busy_table_misses_changes` once reached no verdict in CI. A worker that finds its signal and the publisher's reply together commits first, so the table was whole, and the apply worker queued at the frozen agent's turnstile.
Starving that worker repeats it. All the fixed cases were then read for steps that hope. No assertion has changed, but for the moment from which one counts.
A reviewer of the tests, a model, read each change and gave these verdicts.

| Change | Verdict | Why |
|---|---|---|
| Steps of the set-up, and Patroni's own promotion, get 90 s | As strict | Their time is not what is tested |
| That case and `recopy_loses_archived_rows` pass the drop on once the worker has exited | As strict | It forces their trigger |
| `table_sync_hangs_without_agent` and `direct_subscription_loses_row` freeze the standbys' agents until the stall stands | As strict | Their steps had to fit in the failure timeout's 1 s |
| The relay to a publisher passes a reset on | As strict | The publisher kept a dead worker's slot in use for 10 s |
| `committed_request_keeps_old_statement` holds its write by a row until the worker is paused | As strict | It had 1 s to get there |
| `trapped_timeout_runs_again` counts its 1.5 s from the call's wait, and keeps the lock until the cancel is answered | As strict as the promise | It no longer notices a cancel that takes over 0.5 s, for which the manual gives no time. One that is lost still fails it |
| `first_table_sync_hangs` counts its 15 s from when the new primary has a synchronous standby | As strict as the promise | Patroni takes 5 to 9 s for that, and no agent can serve sooner. The bug was a wait without end |
| Patroni's cases begin with both standbys streaming, and three freeze the leader only while etcd names a synchronous one | As strict | It would otherwise hand over to nobody |
| `patroni_direct_consumer_has_gap` freezes the standbys' agents once they have barred the plugins | Narrower | It leaves out a standby that is promoted before its agent has seen the slot. That gap is open, and is a known issue |
| `patroni_cancelled_worker` tests one bit of the signal mask | Stricter | Its wait never came true, and always took 15 s |
| A switchover waits until both standbys are promotable, and a wait for a commit names that commit's backend | As strict | Each is still tried once |
| `power_loss_behind_file_copy` and `starved_proxy_refuses_late` run ahead of the other fixed cases, and the first looks once a second | As strict | Their limits are the same. With one core for each cluster, the first took 13 to 24 s of its 20, mostly for two nodes' copies |

## For slow cores

A reviewer of the tests, a model, gave the verdicts from here on.

| Change | Verdict | Why |
|---|---|---|
| `TestWhatATransactionCosts` leaves out heartbeats, and waits out a trial of the `async` mode | As strict | Its limits are the same. Since the proxy itself says what is a heartbeat, the test also allows no more than one for each 25 ms |
| The rigs of `test/protocol` and `test/commit`, and pgx's suite, have a `failure_timeout` of 5 s | Narrower | No assertion has changed, and none is about the failure detector. But these rigs no longer have the default, so a needless failover is left to `test/faults` and the simulation to find |
| `TestGeneratedWritesCommitWhatTheyFirstWrote` reads the rows after all the commits | As strict | Each write has its own tables. A read that waits limits the replays' time |
| The tap knows a sample that has a lone Sync behind it | As strict | It still counts a text that is executed |
| A node in `internal/agent/postgres` may live for 6 minutes in place of 90 s, and a package run for 35 in place of 20 | As strict | These only end a test that hangs |
| `TestWorkerDiesAtEveryMessage` and its `async` form played a batch up to five times if a worker was late | Replaced | That was a rerun until it passed. Each batch is played once. A write may get the 40001 that [the manual](../docs/keeper.md) gives after 3 s only if its client has waited that long, and an idle session for 2.5 s. All other checks hold then too, and some write must have run again |
| Two fault tests run at a time in place of four, and Patroni's `TestDrill` alone | Narrower | Limits, rates and seeds are the same, but the machine is less busy. It followed a failure of `slow_links` in which starvation was likely and not measured. Waits on starved CPUs are a known issue |

## With the later fixes

| Change | Verdict | Why |
|---|---|---|
| P7 gives a waiter for an advisory lock its limit anew at each promotion (537c7a6) | As strict as the promise | It is an exception to the note that all of a request's waits share 10 s. P7 itself is about one promotion, and each still has the limit. The waiter loses only an error that a direct connection would not get |
| The relay of `subscriber_skips_rows_in_its_first_sync` delays the next packet, and no longer cuts one | Narrower | It changed together with the fix, which the old form defeats. Without the fix it fails 1 run in 3, where it failed 9 of 9. `TestAStreamBeginsTogetherWithItsFirstMessage` has no race |
| `patroni_agentless_standby_leaves_hole` waits for the primary's slot | Narrower | More than `wal_keep_size` of log in the second before that can still leave a hole, which `holdfast check` names |
| A listener's commit is acknowledged before its 08006, in `internal/relay` | As strict | The old test demanded the bug. The new one compares every reply |
| `SET SESSION AUTHORIZATION` counts as setting the role, not resetting it | As strict | The old line was the bug. A new script compares it with a direct connection |
| The tablespace's test removes the gate's notes, and a second sender logs in as a standby does | As strict | Each would otherwise meet another guard than the one that it tests |
| `write_then_reset_lost_at_a_workers_death` was deleted with its fix | Narrower | A test in `internal/netloop` has its place, with no real server. The case passed when it was run again, five times of five, but needs a new worker within 3 s |
| The relay's simulation allows a fault's errors after a worker's death, and 1.1 s for each successor's verdict | As strict | Only its new runs kill workers. That second can take a request past its 10 s, as [the fix's entry](bugs/checkpoint-omits-session-state.md) says |
| The tests of trials, of holes in the archive and of plain `SELECT`s | Stricter | They only gain checks |
| [pgx's six timed tests](bugs/pgx-timers-beside-their-neighbours.md) were judged apart from its others, and the cluster is in memory | Restored | They run with their neighbours again, under pgx's own limits. The cluster stays in memory, since the yardstick has fsync off |
| `table_lock_under_a_burst` gave way to a test in `internal/pool` | Narrower | That has no real agent or lock, so CI does not show that the answer comes in time. It adds a table that is not locked. The case passed five times of five on a loaded machine, but rests on 50 ms |
| The mock agents of `internal/pool` and `internal/relay` say that no backend waits for a table, where they were silent | As strict | No check changed. A real proxy always gets an answer, and takes a failed call for the same one. A slow answer is no longer simulated |
| `TestCommitsLeavesOutNothingThatHasCommittedOrStillMay` signs its markers | As strict | It imitates today's proxy, with the same checks. `TestCommitsKeepsUnsignedLinesApart` has unsigned ones |
| `closed_catalog_passes_closed_type` has no direct run, and two rounds in place of five | Stricter | It demands the same 42501, in three forms, and that allowed calls succeed. Its steps passed on a direct connection when run again |
| `new_worker_waits_past_the_limit` was deleted with its fix | Narrower | The test in `internal/relay` shows that the wait for a verdict ends in time, but not that the client is answered, and has no real worker |
| `write_and_reset_reach_no_worker` waits 30 s for its row, not 5 s | As strict | The bug dropped the row for good |
| In the check of clients' records, savepoint commands succeed in a lost block | As strict as the promise | Each still has one right answer, and `COMMIT` must get 40001 |
| There, a drain may end only its own proxy's idle sessions, for 40 s | Stricter, but looser than the promise | As before, a lone write whose connection closes without an error is only noted, and may have committed |
| There, a listener that gets 08006 within 10 s has not missed a notification in silence | As strict | Another check reports each earlier reply. That one fails on a known issue too, so its reports must be read |
| There, a lone write may get 40001 if it took 3 s and a worker died | Looser than the promise | It should ask whether the worker had been silent for that long. A write that waited for a lock is excused too |
| There, a sleeping holder of a cursor may find 08006 | As strict | Another check demands a worker's death for it |
| `kept_cursor_just_after_a_reload` was deleted with its fix | Narrower | A subtest of `TestWhatOnlyTheServerCanTell` has its place. It allows no delay, but fetches in a block that holds a backend. Outside a block, a test only waits for the new form |
| The test of a role that is made again expects its name in quotes; the simulation answers the queries for roles and holdings | As strict | The test's client quotes such a value, so the old line was wrong. The simulation never renames a role |

## The older narrower rows, read again

None could be restored cheaply and steadily.

| Rows | Verdict | Why |
|---|---|---|
| The stalls in `TestNoNeedlessFailover` | As strict as the promise | The manual has a primary hand over after two slow waits within 2 s, and 2.3 s is just beyond that |
| Drivers that send one request; no `DateStyle` literals; no work beside cut results; a newcomer's share | As strict as the promise | The old forms demanded what P7, P4 and the budget do not give, or what PostgreSQL itself does not |
| No fault starts in a backlog; the independent check's rates; pgx's unrun test | Less is tested | No bug is known behind them. The overload tests have a failover, and the drill checks every notification |
| The drill's 08006 for holders and listeners | Hides open bugs | P5 allows the error, but the drill cannot tell a needless one. The causes are known issues |
| P7's prompt proxy; a lost proxy's host; the close in a large row; a young copy of a disk under Patroni; direct readers; a lone Parse, some Describes and a first Execute | Hide open bugs | Each is in the README's known issues |

## With the fixes to the agent

Judged by a reviewer of the tests, a model. Each of the five cases fails on the build before the fixes.

| Change | Verdict | Why |
|---|---|---|
| `standby_dies_before_its_vote` allows 60 s, not 15 | As strict on the bug | The old build waits for good. Nothing now checks the changelog's 5 s, which a run by hand met |
| `commits_omits_a_long_call` waits for a lock; `ungated_alter_system_lost` | Stricter | They also forbid a needless line, and the refusal of a proxy's statement |
| `dead_node_of_two_not_removed` waits until the first node has left etcd | As strict | That is the state which it describes, and it now demands a write too |
| `switchover_empties_unlogged_table` gives its last row a value | As strict | It needs the row, not the sequence |
| A unit test replaces `physical_stream_waits_for_log` | Less is tested | It would pass if `copyBothWays` never called `noteCommand`. By hand, streams began in time on 15 and 18 |

## With the fixes to backups and settings

Judged by a reviewer of the tests, a model. Each of the three cases fails on the build before the fixes, and the finder's form of each passes after them.

| Change | Verdict | Why |
|---|---|---|
| `TestAMajorUpgradeGoesAsTheManualSays` has a logical slot | As strict | The checks are the same, from a harder start. It no longer starts from `wal_level = replica` |
| `idle_timeout_drops_archive_backlog` watches the slot's `inactive_since` | Less is tested | It guards the cause, but restores nothing. It would pass if the slot were advanced too far |
| `patroni_forgets_archive_hole` restores nothing | As strict on the warning | It also demands that a backup ends the warning. It would fail a fix that filled the hole |
| `restored_server_shares_a_timeline` demands the refusal | Stricter | The finder's also took a sound archive. Only its control shows that a harmless adoption goes through |
| `TestATableThatHasLostItsSlotCatchesUp` enables only a disabled subscription | As strict | The checks are the same, and the test helps the agent less |
| `TestTheAppMixCatchesAnotherSessionsState` leaks five features, not one | A little less is tested | One leaked feature changed nothing for a session that had it. The report must now match in full, but a check that missed a single leaked feature would pass |

## Unsteady tests, and cases that moved

Judged by a reviewer of the tests, a model, from reading alone.

| Change | Verdict | Why |
|---|---|---|
| 3b0bf69: the transcript `pinned-session-reads-a-name-late` pins by a temporary table, and its old steps are a test of their own | As strict on the answer; a little less is tested | The old form was wrong: it demanded NULL where the manual allows 0A000, after six such pins. The new test demands NULL of a cluster's first pin, on each version. The advisory lock's form no longer meets a cut connection. Nothing asserts that the pin would otherwise have got the backend with the setting, but [a build that grants no such backend fails it](ci-runs.md#a-transcript-that-counted-on-an-occasional-pin) |
| dbf848b: `TestWhatIsUnseenIsReplayedOnlyIfNothingInReachBarsIt` runs without autovacuum | As strict | The old form was wrong: computed SQL is promised a replay only if nothing has committed, and an `ANALYZE` commits. All ten cases keep their one answer, and such a commit can no longer supply the 40001 that two of them want |
| `cancel_overtakes_trapping_code` waits until the `DO` has been sent, and that sleeps 30 s, not 8 | As strict | It forces the order that a sleep only made likely. A lost cancel still lets the `DO` succeed. A cancel that took 8 to 30 s would now pass |
| `commit_after_08007_without_an_agent` counts the rows before the agent is thawed | As strict | It has already demanded that no backend waits for the row, while that was still locked, so none is left to commit later |
| `stalled_log_file_hangs_errors` moved to the fixed cases unchanged | As strict, but hides an open bug | It accepts a failing `holdfast check` in place of an answer, and passes by that. [The statement still hangs for 30 s](bugs/stalled-server-log.md), which no expected failure shows |
| `fates_test.go` declares more fields as safely lost or derived | As strict | All are new fields, and `doubts.starts` is now kept. A new worker does restart the wait of later pipelined requests, which the README says |
| `stop_signal_dies_with_a_keeper` | Stricter | It adds a keeper that stands in |
| `TestASuccessorDoesNotRepeatWhatTurnsOutToActOutside` reads on the primary; the mutant `verdict.patch` has a new line of context | As strict | No check changed, nor the mutation |

## The last fixes to session state

Judged by a reviewer of the tests, a model, from reading.

| Change | Verdict | Why |
|---|---|---|
| `free_text_is_not_followed` accepts a refused `UNLISTEN` | Looser, within the rules | The open case demanded its effect. A clear error before any harm counts as a fix, and the other four forms still need the direct answer |
| `trigger_state_lost_with_a_commits_reply`, `reset_then_savepoint_logs_a_value` | Stricter | They add forms, and the migration's session may not end |
| `TestAPinnedSessionGetsAStartupValueBackWhateverFollowsTheReset` | Stricter | It keeps its 16 scripts and adds ten |
| `reset_all_after_a_local_default`, `real_setting_through_a_wrapper` | As strict | Only their descriptions changed |
| A script on wrappers compares `set_var(...) > ''` | As strict on the setting | Only that call's own result is no longer compared |
| `fates_test.go` declares `late`, `spelt`, `madeDeferrable` and `putOffAt` | As strict | All are new fields |

## The stream tests' subscriber

Judged by a reviewer of the tests, a model.

| Change | Verdict | Why |
|---|---|---|
| 8425c1f: the subscriber in `test/streams` finishes its first synchronization before any fault, again | As strict on the answers; less is tested | No check, limit or load changed. The old form was wrong: a crash at the drop of the table's slot strands the table with any publisher. But its unforced timing found both bugs of that synchronization. Their cases force only those two moments, so no test let a fault fall elsewhere in it. Since restored, with a test that aims each fault there |

## The fixes to the analysis and to commits

Judged by a reviewer of the tests, a model.

| Change | Verdict | Why |
|---|---|---|
| `audit_trigger_stores_another_query` now sends one Query with a `COMMIT` | As strict on what is left | Its two old forms are in `test/commit/querytext_test.go`. A `lastval` of an earlier transaction is in `query_text_is_never_cut` |
| `cast_changed_without_the_trigger`, `commits_omits_a_pipelined_write`, `commits_omits_a_write_behind_vacuum` | Stricter | They keep the old form and its check, and add others |
| `slow_commit_outlives_its_08007` | Stricter | It demands 08007, the end of each backend and no row, for three forms. It allows 30 s for the end, where the old one freed the lock at once |
| `alter_system_outwaits_its_permit` | Stricter | It now requires that direct statements are barred |
| Three cases moved to the fixed ones with only their text changed, and `fates_test.go` has new fields | As strict | No check changed |

## The fixes for holders, listeners and waits

Judged by a reviewer of the tests, a model.

| Change | Verdict | Why |
|---|---|---|
| `busy_lock_holder_at_a_postmasters_death` looks only at how a connection ends | Looser | It forces the cause, but has no proxy, holder or failover. So nothing in CI shows that such a holder goes on. The old form has time limits that overloaded cores miss |
| `nologin_ends_idle_session` has other roles crowd the backend out | Stricter | Its check is the same, and it now requires that the role's last backend has closed |
| `stalled_log_file_hangs_errors` calls `own_agent_disk` | As strict | That function has the same steps |
| `absent_agent_drops_archive_backlog` waits for the slot's user before it freezes the agent | As strict on the slot; less is tested | The limit and the check are the same, and it adds one. An agent that stops before it has started that user is no longer covered |
| The mutant of `placeholder.go` names `results[1]` | As strict | It is the same change to the same line, which the shorter text no longer named alone |
| `TestTheDrillsHoldersAndListenersGoOn` is new | Restored | It had autovacuum off, and excused one failover in four and any at which other work waited 250 ms. It now has [the defaults](autovacuum-and-claims.md), and excuses none |
| `trigger_state_lost_with_a_commits_reply` thaws the senders only once the terminated commit has stopped waiting | As strict, by reading | No check changed, and every run now has the lost reply that it is about. Before, the standbys could answer first, so that the terminate met a later moment. That this caused its two failures in 20 is likely, and was not shown |

## The last fixes, from 8eb32a29 to 533398d2

Judged by a reviewer of the tests, a model. The runs were on three overloaded cores, and are too few to rule out a rare failure.

| Change | Verdict | Why |
|---|---|---|
| `FreezeAtRest` replaces a bare `SIGSTOP` in `pace_test.go`, `adopt_test.go`, `server_test.go`, `slots_test.go`, `clients_test.go` and `patroni_test.go`, and `StopSenders` stops in the same way | As strict; a little less is tested | No check or limit changed, and it now waits until the process stands still. A stop with a lock in shared memory is no longer met by chance, but none of these tests is about that. The loop in `pace_test.go` still stops replay anywhere. The three tests of `internal/agent/postgres` passed 4 of 4, and that of `clients_test.go` 3 of 3. The rest was only read |
| `cast_changed_without_the_trigger` and `domain_changed_without_the_trigger` wait for the trigger's drop before their DDL | As strict | The same wait, earlier. It is not empty: the trigger was there at 6 of 6 starts. Their DDL no longer meets that drop, which they were not about. The first takes 40 s, and once passed the 120 s of a tester's runner under overload. CI allows 360 s |
| `sight_test.go` and `giventext_test.go` have more lines, and `fates_test.go` a new field | Stricter | Each old line and its answer stay |
| `commits_xid_finds_no_rows` moved to the fixed ones | Stricter | It also checks `full_xid`. It passed 2 of 2 |
| `clean_dump_stops_the_cluster` moved to the fixed ones | As strict | Only its text changed. Its 15 s now binds CI, but begins after the restore, and it passed 4 of 4 |
| `terminates_test.go` came and went with the reverted write-off, as did a new text of `worker_dies_after_a_failover` | No change | The case is as it was, and open |
| The new `anchor_test.go`, `loginrights_test.go` and eight other fixed cases | No unsteady step found | The first passed 4 of 4, the second 3 of 3, and each case at least once. `user_just_renamed_loses_its_lock` is the slowest, at 57 s |

## The files of unlogged tables

Judged by a reviewer of the tests, a model. Both cases had required a loss to be reported, in a form that no longer loses anything.

| Change | Verdict | Why |
|---|---|---|
| `invalid_index_loses_an_unlogged_table` expects a stop beside a prepared lock to keep the table | Looser in one check, and restored | It requires the rows and status 0 there. The old check, of status 1 and the table's name, follows a stop whose files cannot be kept. But any such stop now logs the name, and that hid a report of the loss which lacked it. The case now looks in that report, which has the name again |
| `switchover_empties_unlogged_table` expects a stop to keep the table that cannot be rewritten | Stricter | All three tables must have their rows. A second stop must exit with 1, name the table in the report of the loss and not just anywhere in the log, and keep the small one. The large table is no longer kept beside a loss, since its second rewrite is gone |

## The last wrong answers

Judged by a reviewer who did not write the changes, a model.

| Change | Verdict | Why |
|---|---|---|
| `plain_test.go` compares `pg_tables.schemaname` where it had `plain.a` | As strict, and one answer has changed by design | With `plain.a` the four lines would pass for the column's name alone, and no longer test their own form. The one line that had counted as a lookup is back with its old text, and now counts as none: an application's column may hold anything. Past the bound, that query can get 55000 |
| `c_code_keeps_its_own_state` is split into `c_code_sets_the_seed`, fixed, and `c_code_keeps_its_own_setting`, open | Stricter | The seed has seven forms, may no longer be refused, and must pin no bystander. The setting has the same steps and check |
| `audit_trigger_stores_a_stand_in` has lost its `EXECUTE` | Stricter | That form is the first of `audit_trigger_stores_a_lone_execute`, which must pass. The other two stay open, unchanged |
| `cross_join_shows_anothers_temporary_schema` tries each form after each maker, and ends once each has met the other's schema | As strict | It has a fourth form, and each has up to 90 tries in place of 30. It takes 9 s in place of 22. This change is the reviewer's own |

## With the fixes after 18bf6ada

Testers (models) that had written none of the fixes compared each changed test with its predecessor.

| Test | Change | Their finding |
|---|---|---|
| `switchover_empties_unlogged_table`, `invalid_index_loses_an_unlogged_table` | The refusals of the rewrite became successes | Looser in two points, as the product is: a failed shutdown no longer names the lost tables, nor keeps the small ones |
| `audited_insert_loses_currval`, now within `audit_trigger_stores_a_stand_in` | It accepts 0A000 where a backend lacks the value | Looser: that is the fix's cost |
| The relay's simulation | It accepts 08006 after a refused `SET` | It excused any later 08006, and now only that one |
| `switchover_empties_a_prepared_row`, and two copies of upgrade cases | A failure gave no verdict, a last restore was dropped, and a wait was shorter | Restored |
| `TestUpgradedProxyAnswersToItsSupervisor` | It waits until the new worker has the session, before it kills the keeper | Not reviewed. It had failed once under load, when both holders of a socket died |
| `abandoned_write_overwrites_a_later_one` | `PAUSE` holds the write, in place of a full pool under JDBC | Not reviewed. It fails on 18bf6ada |
| The drills in `test/faults` | A session that is ended for a refused `SET` does not count as dropped, up to the number of 57P03 and 53300 | Not reviewed. Looser, as the product is: `freeze-standbys` met it |
| `query_has_two_statement_times` | It has lost three forms that read `now()` on both sides of a `COMMIT` | Not reviewed |
| `cut_move_loses_subscribed_rows`, `stopped_clock_reads_stale` | [Their set-up](ci-runs.md#commit-d38b1521) | Not reviewed |
