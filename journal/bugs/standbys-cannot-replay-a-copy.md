# Most standbys crashed behind a copy of a database, and the cluster waited for an operator

Status: open
Cases: `power_loss_behind_file_copy`, which passes with `WHO=standbys`

**Found by** the developers, as a cost of [refusing to replay such a copy](replay-recopies-a-template.md).

**How it showed.** Both standbys of three nodes crashed just after `CREATE DATABASE ... STRATEGY FILE_COPY`. Neither started, and no commit finished.

**Cause.** Each asked for [leave](../data-gate.md) to be rebuilt, which takes a majority without it.

**Fix.** `copyBeside` in `cluster/leave.go`. After two failure timeouts without leave, such a node copies the primary and keeps its old database until the new one is whole. It reads from no standby, which could lack a commit that it has acknowledged.

**Cost.** Room for a second copy of the database. Without that it waits as before.

**Still open.** If the primary is lost too, there is nobody to copy, and a node that does not start has no vote. Its log is sound, so it could vote with what `pg_waldump` reads there, but it must never win. That was not built. Nothing is lost.

**Tests.** `TestStandbysThatAllCannotReplayAreCopiedBesideTheirOldData`, and the random schedules of `TestNoCopyBesideTheOldDataLosesACommit`.
