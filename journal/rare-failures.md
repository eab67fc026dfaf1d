# Rare failures of the tests

## The problem

One test hung in about one run of 40, and held CI for an hour. The suite had passed a handful of times, which says
little about anything that rare. So every package was run over and over while the code changed: on 1, 2, 4 and 8 cores,
on idle virtual machines and on a 32-core machine at a load average of 50 to 170. Each failure was traced to its cause.
Most were faults of the product, and a rerun would have hidden every one of those.

## Making a failure cheap

| Option | Why, or why not |
|---|---|
| A deadline on each call, program and channel wait (`testkit.Context`, `Command`, `Receive`) | Chosen. The test fails at the line that waited, and its cleanups print the members' logs |
| A watchdog for each test | A parallel test's time includes its wait for a turn, so no one limit suits both 2 and 32 cores |
| Only a shorter `go test -timeout` | Kept as the last resort, at 10 minutes. It skips cleanups, so the kit prints the logs 5 s before it |

`scripts/test` ends with the failed tests and their first lines, because the logs push those out of sight.

A cut "after 16 messages" could not be repeated: what a backend has already prepared decides how many messages come
first, and the same fault was next seen after 28. The tap now prints the 30 messages before a cut, and `-effort` draws
places without repeats, so that a large one tries them all. With that, each fault below was reproduced in seconds.

## Faults of the product

| Seen as | Cause | How often |
|---|---|---|
| Another session could take an advisory lock | A transaction that was rolling back was answered without a replay, though a session lock outlives a rollback. Reading that code showed that `currval` likewise kept an older value | 1 of 920 cuts |
| `DateStyle` reported as it was before the transaction | A commit's reply was cut before the setting was read back, and the starting values were reported | 1 of 920 cuts, 1 of 500 random sessions |
| A new session ran as the wrong role | Its defaults had been changed and changed back, and a backend was opened in between. The digest of the defaults was equal, so it now includes the row's `xmin` | once in over 10,000 cuts |
| Sessions dropped with 57P01 in `stop-primary-server` | The barrier was taken to prove that a server carries on. A busy postmaster took over 30 ms to signal its children, and the barrier passed meanwhile. The proof is now a new connection | 1 of 3 runs on 8 cores |
| The same in `strand-minority` | The agent ended the backends of a proxy that it took for lost, and that had its lease back already. The agent now says which backends it ended | the same run |
| pgbench got 53300 | On a busy machine its transactions count as slow. The check for a stalled pool looked only at lanes that may be served, so each blocking prepare waited 5 s | once, on 2 busy cores |
| asyncpg got three columns where two were described | A read was run again between its backend's Parse and the description, so the backend's statement stayed marked with the old columns. A test of just that then failed within three rounds. Its first fix turned wrong rows into 40001: a new column need not change the catalog's snapshot, so the check before the Bind was skipped and each stacked read cost a backend | 1 of 5 runs, at a load average of 170 |
| A killed standby never started again | It had made a segment and not yet written to it. `pg_waldump` takes the segment size from whichever file is listed first | 1 of some 20 runs of the drills |
| 53300 with part of the budget unused | Backends are kept for other users who were served lately, and "never" was the time zero, which is recent in a proxy's first 5 s. So the test passed on every busy machine and failed on idle ones. We first blamed open transactions that were counted as slow, which only lengthened the wait. The test then passed, but took 1 to 2 s longer than it should, and that gave the cause away | 4 of 5 runs on idle machines |
| A cancel was ignored | It ended the read, which then turned out to have reached its replica too early and was run again. We first suspected a recent change to how cancels travel; the standby's log showed the statement cancelled twice, 20 s apart | 3 of 6 runs on idle machines |
| No member could reach another in the drill's sandbox | New network namespaces inherit `arp_ignore`, and at 1 an address with a peer gets no answer. The links now use no ARP | always, on such a machine |

The first guess at the wrong role was a standby that had not yet replayed the `ALTER ROLE`. That cannot be it: a new
class's first backend is on the primary, and confirming it moves the frontier past the change. The opposite order,
no defaults, then some, then none, leaves no row to tell by, and needed a check of its own.

## Faults of the tests and their set-up

- The network faults need `nft`. It had been installed by hand, and `scripts/test` did not install it.
- A killed PostgreSQL leaves a System V segment, and Linux allows 4,096. A few hours of tests had left 786.
- A transcript compared `EXPLAIN ANALYZE`, which on PostgreSQL 18 shows buffers, and so what the backend had cached.
- The cut tests wanted a ParameterStatus whose value the cut had taken. They now want the 08006 that follows it.
- The demo offers the load that a whole machine can take, and two ran beside two drills. Each now runs alone.
- The kit's ports, 19000 to 32000, assume Linux's usual range for outgoing connections. On a machine whose range
  overlaps, set `net.ipv4.ip_local_reserved_ports`.

## Seen and left

- On two cores shared with a load average of 170, the 1 + 6 drill had statements wait 10.7 to 11.1 s, against its limit
  of 10.5 s, and a pipeline of 300 commits once took over 20 s. A held statement is let go by 9.5 s, which leaves it one
  second to run. At a like load, one statement waited 10.508 s after `isolate-proxy`, where the proxy took some 10 s to
  serve again; the cause was not found. No limit was changed, and none of this was seen on an idle machine.
- Other seeds of the random sessions found three small differences without any fault. Two are in
  `docs/compatibility.md`. In the third (seed 12515), Describe of a prepared `EXECUTE s` gives the columns of the present
  `s`, where PostgreSQL gives those of the one that it has replaced.
- Seed 7932 crashes PostgreSQL 18 itself, with or without a proxy, when it describes a prepared `FETCH` whose cursor does not exist.

## A rewind that Patroni skips

The forced-failover test once waited 90 s for Patroni to make a restarted, diverged standby synchronous. Patroni's log was not kept, and 24 more
runs passed. The cause is a race in Patroni 3.0.2, found by reading `rewind.py` and then [forcing each order](../experiments/patroni-rewind).

Patroni compares a node's position with the fork once. For a stopped standby it takes the minimum recovery point from `pg_control`, and after a kill that is far
short of the end of the log: 0/20001D8, with the fork at 0/4026F40 and the log's end at 0/4027008. So it decides against a rewind, and starts the server, which replays past the fork
and can then never follow. Patroni does not look again, and reports "no action ... following a leader".

The test usually passed by luck. The comparison is put off until the new leader has published its role in etcd, which takes up to one turn of its loop.
The standby's Patroni was usually quicker than that, so it compared only once the server ran, and then used the true position.

| The standby's Patroni starts | Position compared | Rejoined |
|---|---|---|
| At once, as in the test | the replayed one | 6 of 6 |
| After the leader's role is in etcd | `pg_control`'s, before the fork | **0 of 6** |
| The same, but a `CHECKPOINT` on the standby had moved `pg_control` past the fork | `pg_control`'s | 6 of 6 |

"The database system is starting up" had misled us: it is the last line that the standby's agent logs, and it was so in each forced run, while the server had long been accepting connections.
The stuck standby shows a row that the cluster has lost. Holdfast never listed it as readable, and none of 3,828 reads through a proxy had that row.
The test runs that `CHECKPOINT`.

## Sleeps that missed their scenario

Three tests slept where they should have waited. When we looked at what had happened by the end of the sleep, two had not reached their scenario.

| Test | After the sleep | Now |
|---|---|---|
| `TestOldAndEmptyDisksHeal`: no promotion on an old disk's word | The old disk's etcd member had been replaced, so etcd had no majority and nobody voted. The rule was not tried at all | First with the present etcd, until an agent logs that it has both ballots and they are too few; then with the old one |
| `TestNobodyLearnsOfACommitThatIsThenLost` | On a busy machine the `COPY` was still running, even after 2 s | Waits until each reply is held, or its backend can get no further. The `COPY` has as many bytes in fewer rows, since the standbys depose the primary after 3 s |
| `TestAWriteFollowsACommitOnItsBackend` | Later cases relied on the earlier ones' 60 ms to make a statement count as slow | A case of its own, whose statement always takes 200 ms. It failed at once on the new scheduler, which counted a committing backend as slow still |

## Not fixed

Each of these failed while 32 cores had a load of over 100, and passed in a later whole run on an otherwise idle machine. That pass does not show their causes.

| Test | What happened | What is known |
|---|---|---|
| `TestRandomProgramsWithAFailover`, seed 58, and one form of `TestReplayKeepsGeneratedValues` | 40001: another transaction may have had its locks | Probably a replay that was late. The second came after the fleet's wait had been raised to 5 s |
| `TestRollingUpgradeFailsNoTransaction` | A client's connection closed with no error | [Since fixed](bugs/slow-restart-fails-over.md) |
| `TestDrill` in `test/patroni` | Five violations of P7, and a backlog of 75 s | P1 to P6 held. Not diagnosed |
| `TestWorkersAreKilledUnderLoad`, and the drill's `keeper` faults | XX000 | [An innocent request is blamed](bugs/innocent-request-is-blamed.md) |

`TestAdvisoryLocksAcrossAFailover` failed once on an otherwise idle machine. It [did not force its race](direct-connections.md#what-we-got-wrong), and now does.

## Lock holders on starved cores

With four clusters on three shared cores, `TestHoldersAndListenersWithTheDefaults` failed in three ways.

| Step | What happened | What is known |
|---|---|---|
| Holders in transactions, on 15 and 18 | 08006 | The logs of that moment were not kept. It passed seven times with fewer clusters, which does not show the cause |
| Ten crashes, on 15 | The waiter got 08007 | Probably its one request had used up its 9.5 s over the slow failovers. That is [since fixed](bugs/waiter-uses-up-its-time.md) |
| A switchover, on 18, in 2 runs of 20 at a load average of 320 | 08006 | The winner logged "the server has been promoted already": `AwaitPlaces` gave up before the agent had taken the holder's lock. [Since fixed](bugs/promotion-outruns-holders-locks.md) |

## Stopped processes, and a login's ten seconds

| Test | Cause | How forced | Fix |
|---|---|---|---|
| `TestStateIsReadBackOrItsUseFails` | The product: [a login was refused for another session's setting](bugs/login-refused-for-anothers-setting.md) | A login with new startup settings, when each backend has that setting | The login is tried again |
| All that call `testkit.StopSenders`, and six that stop a sender, a replay or a writer by themselves | The process could stop with a lock in shared memory, and block the rest of its server | Beside a steady writer, 535 of 5,174 stops found the sender at work, and one blocked `pg_stat_replication` until the thaw | `testkit.FreezeAtRest` lets a process go on until it stops in `epoll_wait`. None of 3,632 stops then blocked |

## DDL beside the drop of the event trigger

| Test | Cause | How forced | Fix |
|---|---|---|---|
| `cast_changed_without_the_trigger`, `domain_changed_without_the_trigger` | Their first DDL ran while the agent dropped the trigger. A command that has listed its triggers gets XX000, "cache lookup failed for function", if the drop commits before the call. Beside constant DDL, 1 drop of 40 did that | Another event trigger, which fires first, sleeps for 1.5 s. Both then failed | They wait for the drop first. Each passes with that sleep, passed 20 runs, and still fails on e453cbd |
