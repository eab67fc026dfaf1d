# Some tests have limits that a starved machine can miss

Status: open
Cases: the tests below

**Found by** runs of the tests beside other work. None saw a wrong answer, and no limit was changed. What a user sees of starvation is in [the waits past the limit](waits-past-the-limit.md), which has the known issue and its case.

| Test | Limit | Seen |
|---|---|---|
| `TestPgxSuiteAgreesWithADirectRun` | pgx's `TestDeadlineContextWatcherHandler` gives a read of 250 ms no more than 600 ms | Failed three times, at load averages of 250 to 390 on 32 cores. So it now runs alone, like the fault tests, with the same limit |
| `TestPromisesHoldUnderFaults`, `TestOldAndEmptyDisksHeal`, `TestTrafficOutlastsTheUsersOwnEtcd`, `TestCutAtEveryMessageOfAnAsyncCommit` | Clients must work off their backlog, and a replay must begin within its head start of 1 s | Each failed in one run at 350 to 390, and passed in the next |
| `TestRollingUpgradeFailsNoTransaction` | An agent must restart within the default `failure_timeout` of 1 s | Passed 20 of 20 at over 100. In another test a restart took 1.1 s, at about 300 |
| `TestAStatementThatMeetsASchemaChange` | A paused standby must stay among the replicas, or the other one may rightly answer | Failed once at about 200, with a right answer from the other standby. That cause is inferred |
| The drill's tests in `test/faults`, and the built-in demo | Clients must work off their backlog, and one of 2,000 may wait only briefly in a crash | Seven failed in one run at 130 to 280, and all passed at about 40. The kernel shares the cores by session, and each PostgreSQL process has its own, so proxies and clients starve first |

**Tried.** We timed that read through a proxy, beside writes, at a load average of about 200. Among quick reads, the slowest of 435 took 367 ms.
Among only slow ones, at least 15 of 402 took 540 to 790 ms. The likely cause is in `stopWastedReads`: it looks whether a read was too early only after
four times the typical read, so such a read can run to its end and then again. Whether the failing run met this is not known. Beside pgx's own suite, [it was DDL](pgx-timers-beside-their-neighbours.md) that had the read run twice.

**Not seen again.** A stall in the drill's `kill-voter` (119 failovers), a failure of `TestRehearsalNamesWhatIsWrongAndThePrimaryKeepsItsLogin` (30 runs on one core),
and a 40001 at seeds 86 and 666 of `TestPromisesHoldForEveryKindOfTraffic` (seeds 0 to 1999). Their causes were not found.

**Narrower than before.** [The table of loosened tests](../loosened-tests.md) has those that were changed to force their races, and what they no longer show.
