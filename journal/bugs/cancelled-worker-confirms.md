# A cancelled apply worker confirms a commit that no standby has

Status: fixed
Cases: `cancelled_apply_worker`, `patroni_cancelled_worker`

**Found by** the fixer of subscriptions, a model, in PostgreSQL's source, and then reproduced.

**How it showed.** While the standbys stalled, `pg_cancel_backend` on a direct connection reached the apply worker. After a failover its row was missing for good. A proxy refuses that call.

**Cause.** A cancel only ends the wait, and the same worker reports its position at once. So does one that sees its postmaster die, which under Patroni nothing prevents: there a killed postmaster alone lost the row.

**Fixed where the agent starts the server.** [The gate on its log](../log-gate.md) holds the worker at its warning until the quorum has the commit.

**The first fix under Patroni, for a wait of over 40 ms.** `stillWaiter` in `postgres/workers.go` stops the worker's process, checks that it still waits, and lets it go on after a barrier. If the server ends first, the worker is terminated.
The kernel lets it go on if the agent dies. That costs a login and a commit for each such wait. Under Patroni it needs an agent that may signal the server's processes.

**That left the first 40 ms.** Between the signal and the report the worker takes no lock, and reads no setting that binds it. It needs no stall: with a signal several times a second on a starved machine, 2 of 96 failovers lost a row, each just after a cancel. A shorter interval only narrows the gap. Two ways would close it, and both were argued and turned down:

| Way | Why not |
|---|---|
| Relay the stream, and hold back the reports | The catalog must name the relay, so dumps and restored backups would too |
| Keep a second slot on the publisher, from which a new primary gets the rows again | It takes the user's slots, and one that is left behind fills the publisher's disk. A new primary's worker would also have to be held back until the swap, and a standby can take no lock for that |

Turning `wal_receiver_status_interval` on only after each barrier would not close it: the worker reads the setting between transactions, and reports after the next one's cancel.

A gate around Patroni's servers [was argued too](../log-gate.md#what-it-does-not-replace).

**The second fix** is `postgres/shield.go`. All of those designs let the wait end, and then tried to stop the report. But the turnstile already holds each worker before its first row, which is time enough to see that the wait cannot end.

| What ends the wait | The agent | Lasts |
|---|---|---|
| SIGINT, from `pg_cancel_backend` or `kill` | Blocks it in the worker's signal mask, by `PTRACE_SETSIGMASK`, and detaches at once (`sigmask.go`) | For the worker's life, also without an agent |
| The postmaster's death | Holds a writing end of the postmaster's pipe, as the lifeline does, and closes it after it has terminated the workers | While the agent serves |
| SIGTERM | Nothing new: the worker ends before it reports | |

A mask that is set during a signal handler or the process's start is undone a moment later, so the agent sets it only when no other signal is blocked.
To stay attached and turn each cancel into a terminate was argued: every signal would then wait for the agent, and a stopped agent would stop the subscription.

**Cost.** None for a transaction; one query a second for each subscription. A cancel does nothing to a worker, and neither does `lock_timeout`, which is the same signal. If the agent is stopped when the postmaster dies, the backends live until it goes on or ends.

**Limits.** They are the turnstile's: a worker that starts while no agent serves, or in a subscription's first 0.1 s, is protected only once the agent has seen it.
Where the host refuses `ptrace`, as Yama does without `CAP_SYS_PTRACE`, `holdfast check` reports an error and the first fix is all there is. That is why it stays. No such host was at hand, so the test has the kernel refuse a second tracer.

**Test.** `TestACommitWhoseWaitIsCutStaysHiddenUntilTheQuorumHasIt` for the gate, `TestASignalMakesNoWorkerConfirmAheadOfTheStandbys` for the long wait, and `TestAWorkerThatCannotBeShieldedIsReported`.
`TestAWorkerWithoutAGateConfirmsNoCommitThatItWaitsFor` fails in all four forms without the shield.
