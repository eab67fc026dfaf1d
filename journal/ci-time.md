# How long the tests take

## The problem

`.ci/run` took 17 to 28 minutes, and finished fixes had been left out for want of a second run. Nobody had recorded where the time went.

Commit 72a1acf under `go test -json`, on 32 cores that other work kept at a load average of 40 to 130. The cases of `test/known` came after all this, and were not timed.

| Package | Seconds | Sum of its tests | Longest test |
|---|---|---|---|
| `test/faults`, alone | 252 | 796 | 83 |
| pgx's suite, alone | 55 | 109 | 55 |
| `test/protocol` | 451 | 3,383 | 260 |
| `test/commit` | 405 | 1,279 | 70 |
| `internal/agent/postgres` | 389 | 1,537 | 30 |
| `internal/agent` | 238 | 908 | 229 |
| `test/patroni` | 159 | 456 | 79 |
| `test/limits` | 120 | 270 | 104 |

The two packages of the agent and all others under the race detector shared one lane, which ended last, after 652 s.

## What was tried

Each run had other work beside it.

| Change | Result |
|---|---|
| The known cases move to `scripts/cases` | Kept. They pass whether or not their bugs show |
| The linters, the compilation for the race detector and the simulations run beside the fault tests, at the lowest priority | Kept. The fault tests keep their cores, and have no other cluster beside them |
| 60 tests at once, on disk | **Failed.** The guess was that most tests only wait. But `initdb` and base backups saturated the disk, and clusters did not start within 90 s |
| The same in memory | **Failed.** The load average passed 600, that stage took 15 minutes, and 20 tests failed, most by unplanned failovers |
| About 35 at once, in memory, with the tests that fill a machine one after another | Kept. That stage took 482 and 523 s, and the whole of `.ci/run` 829 and 891 s. The aim of 12 minutes is missed: the fault tests and pgx's take 6, and the rest is bound by the processors |

The fault tests' clusters stay on disk. No limit, workload or seed was changed.

## Steadiness before time

Both of two runs of e453cbd failed, so two of those changes were undone. The linters, the simulations and all compilation now end before the fault tests begin, and the six lanes run as two stages of three.
The cases run in CI again, last: the fixed ones must pass, and an open one that passes is reported. No test's own limit, workload or seed changed for this. [The runs](ci-runs.md) have each failure since.

## A failure that was not ours

`TestAMajorUpgradeGoesAsTheManualSays` began to fail on commit 72a1acf. PostgreSQL 15.20 gives every column the option `pg_attver`, and `pg_upgrade` of 18.6, which is older, refuses it. A plain 15.20 server shows the option too.
The test clears it, and the manual says to upgrade to the newest minor release.

## One queue

Commit ea48181 took 35 minutes, in eight stages that each waited for their slowest test, and a mistake of formatting showed only at the end.

| Change | Result |
|---|---|
| The linters, the list of known issues and the mutants' texts run beside the simulations, and a failure there ends the run | Kept. Two runs on a busy machine were refused after 294 and 158 s |
| The last three stages are one queue, [`test/queue`](../test/queue), with a process for each test, longest first | Kept. Its first run passed all 907 tests beside a load of 130 to 230, in 25 minutes. They took 14,100 CPU seconds, so 32 cores need over 7 minutes |
| A test takes a slot for each subtest that it may run at once, or for each core that it has kept busy | Kept. To admit tests by the machine's present load was not built: two runs would then differ in what runs together |
| A direct control has one server in place of three | Kept. A start takes 2.5 CPU seconds in place of 5.7, and all 96 controls pass so |
| Copy a template in place of `initdb` | Not built. It is 0.8 of those 5.7 s, and founding is the product's own code |
| The timed tests on 16 cores, beside the queue on the others | Not tried. It needs five whole runs to judge |

A wrong guess: `test2json` gives no elapsed times without `-t`, so the first run recorded none for subtests. The next would have run 314 cases two at a time.

Commit 6624ac50 passed on an idle machine in 30 minutes, with about 45 more cases than ea48181 had, and 70 that also run on 15. The aim of 22 is missed.

| Stage | Seconds | The cores were idle |
|---|---|---|
| The checks and simulations | 114 | 33% |
| The fault tests | 585 | 78% |
| The other timed tests | 252 | 90% |
| The queue | 867 | 41% |

So what is left to gain is in the timed stages, which leave most cores idle for 14 minutes.
`stalled_standby_leaves_no_primary` did not show its bug in this run or the queue's first. Nothing was done to fix it, so it stays open.
