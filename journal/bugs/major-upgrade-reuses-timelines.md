# After a major upgrade by the manual, the archive kept the old cluster's history files

Status: open
Cases: `major_upgrade_reuses_timelines`

**Found by** the tester of the operator's tools, a model.

**How it showed.** No new base backup could be restored. `holdfast check` named the refused files, and its advice made that go away.

**Cause.** `pg_upgrade` makes another database, which begins at timeline 1. The manual did not ask for a new archive.

**What has changed.** The manual asks for one, as PostgreSQL needs. The advice now holds only for a file with the same content.

**Still open** for an operator who keeps the archive. The agent cannot read it, and the upgraded data says nothing of the old timelines. Skipping a fixed number fails on a cluster that has skipped them before, and offers placeholders under the old files' names.

**Test.** The case is an expected failure in `test/known`.
