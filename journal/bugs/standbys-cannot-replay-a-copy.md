# Most standbys crashed behind a copy of a database, and the cluster waited for an operator

Status: fixed
Cases: `power_loss_behind_file_copy`, also with `WHO=standbys`

**Found by** the developers, as a cost of [refusing to replay such a copy](replay-recopies-a-template.md).

**How it showed.** Both standbys of three nodes crashed just after `CREATE DATABASE ... STRATEGY FILE_COPY`. Neither started, and no commit finished.

**Cause.** Each asked for [leave](../data-gate.md) to be rebuilt, which takes a majority without it.

**Fix.** `copyBeside` in `cluster/leave.go`. After two failure timeouts without leave, such a node copies the primary and keeps its old database until the new one is whole. It reads from no standby, which could lack a commit that it has acknowledged.

**Cost.** Room for a second copy of the database. Without that it waits as before.

**If the primary is lost too,** there was nobody to copy, since a node that did not start had no vote. Its log is sound, so it now votes with the end that `pg_waldump` finds, as a [stalled winner](winner-with-a-stalled-disk.md) does.
The copy no longer waits for the epoch to open, which needs it. Nobody can fetch such a log, so if it is the longest, because the primary's disk is lost as well, the cluster waits for an operator.

**Tests.** `TestStandbysThatCannotReplayVoteForALogThatHasAllOfTheirs`, `TestStandbysThatAllCannotReplayAreCopiedBesideTheirOldData`, and the random schedules of `TestNoCopyBesideTheOldDataLosesACommit`.
