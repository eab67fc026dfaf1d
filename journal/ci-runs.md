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

Run 2 had the machine to itself, and took 25 minutes. All else passed, and each of the 54 open cases showed its bug.

## The starved drills

Other work kept the load of 32 cores at 170 to 370, and some process waited for a core 85% of the time. To rule out a slower product, e453cbd and 13d0da4 ran each drill side by side on five shared cores, once, for 25 s at a rate of 200 with no faults:

| Mix | Operations a second, e453cbd | 13d0da4 | CPU seconds, e453cbd | 13d0da4 |
|---|---|---|---|---|
| `app` | 127 | 154 | 66 | 69 |
| `busy` | 200 | 199 | 39 | 37 |
| `busy`, built-in engine | 179 | 182 | 21 | 21 |

## A held reply uses up the idle timeout

While a proxy holds a reply, the server counts towards `idle_in_transaction_session_timeout`. If the proxy reads the FATAL during the hold, the client gets 40001 and keeps its session.
If the hold ends first, the client gets its reply, and then FATAL 25P03 before it has been idle for that long. In the failed run the session ended 17 ms after the server's FATAL.
Nothing has committed by then. This is not fixed: keep that timeout well above 10 s where replies are held, as in the `async` commit mode.
