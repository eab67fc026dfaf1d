# A cancelled apply worker confirms a commit that no standby has

Status: open
Cases: `cancelled_apply_worker`, `patroni_cancelled_worker`

**Found by** the fixer of subscriptions, a model, in PostgreSQL's source, and then reproduced.

**How it showed.** While the standbys stalled, `pg_cancel_backend` on a direct connection reached the apply worker. After a failover its row was missing for good. A proxy refuses that call.

**Cause.** A cancel only ends the wait, and the same worker reports its position at once. So does one that sees its postmaster die, which under Patroni nothing prevents: there a killed postmaster alone lost the row.

**Fixed where the agent starts the server.** [The gate on its log](../log-gate.md) holds the worker at its warning until the quorum has the commit.

**Fixed under Patroni for a wait of over 40 ms.** `stillWaiter` in `postgres/workers.go` stops the worker's process, checks that it still waits, and lets it go on after a barrier. If the server ends first, the worker is terminated.
The kernel lets it go on if the agent dies. That costs a login and a commit for each such wait. Under Patroni it needs an agent that may signal the server's processes.

**Left: the first 40 ms, under Patroni.** Between the signal and the report the worker takes no lock, and reads no setting that binds it. It needs no stall: with a signal several times a second on a starved machine, 2 of 96 failovers lost a row, each just after a cancel. A shorter interval only narrows the gap. Two ways would close it, and both were argued and turned down:

| Way | Why not |
|---|---|
| Relay the stream, and hold back the reports | The catalog must name the relay, so dumps and restored backups would too |
| Keep a second slot on the publisher, from which a new primary gets the rows again | It takes the user's slots, and one that is left behind fills the publisher's disk. A new primary's worker would also have to be held back until the swap, and a standby can take no lock for that |

Turning `wal_receiver_status_interval` on only after each barrier would not close it: the worker reads the setting between transactions, and reports after the next one's cancel.

A gate around Patroni's servers [was argued too](../log-gate.md#what-it-does-not-replace).

**Test.** `TestACommitWhoseWaitIsCutStaysHiddenUntilTheQuorumHasIt` for the gate, and `TestASignalMakesNoWorkerConfirmAheadOfTheStandbys` for the long wait. `patroni_cancelled_worker` cancels at once, and is an expected failure.
