# A crashed primary whose log came back old served part of a lost transaction

Status: fixed
Cases: `old_log_wins_alone`

**Found by** reading the code. A transaction copied a table's rows to another and truncated it. With the old `pg_wal`, both tables were empty.

**Cause.** Only [a comparison with a peer](../crashed-primary.md) showed a lost truncation, and a winner is not compared. One whose pages did show a loss was promoted all the same, with a warning.

**Fix.** The node finds it by itself. Before replay it lists the files that became empty after the log's last write, and that the log has not made or truncated. If the catalog uses one after replay, the log has lost its end.
That covers `TRUNCATE`, `DROP`, and rewrites such as `VACUUM FULL`. Such a node, like one with a table's page from beyond its log, never wins. If no other can, `holdfast status` names the file, and how to accept the damage.

`VACUUM` can cut off only the last pages, and the file then looks like one that was never longer. `relpages` would not do, since a loss of power also leaves a sound table shorter than that.
So [the gate](../log-gate.md) holds each `ftruncate` of a logged table until the data directory has a note of where its record ends. The log must reach that far.

An index proves nothing, since a hash index grows without a flush of its record. Nor does a file that the catalog cannot be asked about. Those only make another voter preferred, as before.

**Cost.** A truncation by `VACUUM` waits for two more flushes, and any other `ftruncate` for a round trip to the gate. After a crash that leaves such a file, the log since the checkpoint is read once more.
A false alarm is possible: a power loss that keeps the new time of an old, empty table's file, but not its first page.

**Tests.** `TestAnEmptiedFileShowsWhatALogHasLost` and `TestTheGateNotesAVacuumThatALogMayLose` in `internal/agent/postgres`, and `TestANodeWithPartOfALostTransactionNeverWins` in `internal/cluster`.
