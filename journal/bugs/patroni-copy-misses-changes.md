# Patroni's copy of a permanent slot omitted a transaction after a switchover

Status: fixed
Cases: `patroni_copy_misses_changes`

**Found by** the fixer of [the same fault in Holdfast's own copies](slot-copy-misses-changes.md), a model.

**How it showed.** A transaction was open when Patroni copied the slot. After a clean switchover the consumer got none of its rows, and no error.

**Cause.** Patroni copies the slot's state file, and not the snapshot at its `restart_lsn`. The agent kept any permanent slot after a clean shutdown.

**Fix.** `pgservices/slotstart.go`. The slot stays only if that snapshot is there, or if the records of running transactions up to its confirmed position build one. Otherwise it is retired, as after a crash.
Fetching the file was argued and turned down: these agents need not be able to log in to another member's server.

**Wrong guess.** The first form of the case passed. Each read moves `restart_lsn` by one record only, so its slot still had enough of them.

**Cost.** A switchover before the consumer has passed three such records since the copy, about 45 s under load, can cost the slot. Without the file, the epoch waits while up to 64 MB of log are read.

**Tests.** The case, and `TestASlotIsWholeOnlyWithASnapshot` and `TestASnapshotTakesTwoTurnsOfTransactions` in `internal/control/pgservices`.
