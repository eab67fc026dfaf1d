# Replay copied a database again from its template's later files

Status: fixed
Cases: `rewind_recopies_template`, `standby_crash_recopies_template`, `rewind_empties_copied_database`, `restart_empties_moved_database`, `power_loss_during_database_copy`, `restart_wipes_delayed_standby`

**Found by** the testers of load and of the operator's tools, both models.

**How it showed.** After a rewind, or a standby's crash, a database made with `STRATEGY FILE_COPY` had its template's later rows on that node. One moved to another tablespace was gone. The node served reads and could be promoted.

**Cause.** The log says only that a directory was copied. A primary makes a checkpoint behind that record. A standby does not, and a rewind replays from an older checkpoint over files that it has fetched.

**Fix.** `postgres/recopy.go`. Before any start, and before and after a rebuild's replay, the agent looks through the log to be replayed for such a copy whose original is changed or dropped later.
A start then fails and the node asks to be rebuilt; a rebuild compares every file and replays from a later checkpoint.
To keep that rare, a standby makes a restartpoint as soon as it sees a database appear or move.

**Turned down.** Having the proxy ask for `WAL_LOG` misses direct connections and `SET TABLESPACE`.

**A first try** counted every change in the log, and every copy. A tester showed that a power loss during the standbys' own copy, or after a cancelled move, then kept a sound cluster down.
Now only a copy that has committed counts, and on a standby only changes before its minimum recovery point. Dropping a directory does not advance that, but the commit before it does.

**Cost.** Each start reads the log since its checkpoint once more, with `pg_waldump`. Each new database costs the standbys a restartpoint, if there is a checkpoint to make one at.
It can [stop most standbys at once](standbys-cannot-replay-a-copy.md), and [keep a node's copy from ending](copy-never-ends-beside-clones.md).

**Tests.** `TestNoReplayCopiesADatabaseFromItsTemplatesLaterFiles` and `TestAStandbyStartsIfItsTemplateHasChangedOnlyInTheLog`.
