# A standby's copy of a slot omitted rows, or was never finished

Status: fixed
Cases: `slot_copy_misses_an_open_transaction`, `busy_slot_never_copied`

**Found by** a reviewer of the code, a model.

**How it showed.** After a switchover a consumer got a transaction without its first row, and no error. Under steady writes, a node that had returned never got its copy.

**Cause.** One for both. Decoding begins at `restart_lsn`, where the primary has a file in `pg_logical/snapshots`. The anchor let a standby make a copy at that position without the file.
It then passed over changes until it had built a snapshot, which overlapping transactions put beyond the confirmed position. Or it took a later file that another slot's copy had saved, and PostgreSQL called that consistent.

**Fix.** `postgres/slotstarts.go`. Before each sync the standby fetches the primary's file for each slot's `restart_lsn`. A copy counts, in a report, a vote or a promotion, only if

- the file for its own `restart_lsn` is there, or
- the primary had none at that very position, which is where the slot was made, or
- this node has had that slot as a primary.

So a slot that moves between the fetch and the sync gives a copy that does not count until the next round. A new primary drops one that is not proved, and its consumer is told that the slot does not exist.
A copy that an earlier release has made is mended by the first round.

Patroni copies a slot's state file without the snapshot. That has [an entry of its own](patroni-copy-misses-changes.md).

**Argued, and turned down.** Keeping the unfinished copy from one sync to the next would cure only the second case, and `pg_sync_replication_slots` throws it away.

**Cost.** One more login to the primary each second for each standby, while there are failover slots. A standby no longer decodes the log to advance a copy.

**Tests.** `TestACopyThatIsMadeBesideOpenTransactionsSendsThemWhole`, `TestASlotIsCopiedThoughItsLogGivesNoSnapshot` and `TestACopyThatIsNotProvedWholeNeitherCountsNorStays` in `internal/agent/postgres`. `TestTransactionsArriveWholeThroughFailovers` in `test/streams`.
