# After a major upgrade by the manual, the archive kept the old cluster's history files

Status: fixed
Cases: `major_upgrade_reuses_timelines`, `upgraded_database_refused_after_stop`, `resumed_skip_reuses_timelines`

**Found by** the tester of the operator's tools, a model.

**How it showed.** No new base backup could be restored. `holdfast check` named the refused files, and its advice made that go away.

**Cause.** `pg_upgrade` makes another database, which begins at timeline 1. The agent cannot read the archive, and the upgraded data said nothing of the old timelines.

**Fix.** `postgres/upgraded.go`. A primary that archives notes its timeline in the comment on the role `holdfast_agent`, which `pg_upgrade` keeps. It does so once, and again after every 50 epochs.
A database that is adopted on timeline 1 with that note is first recovered, with no client and no archive, to the timeline 101 above it. From there it is a restored backup like any other, so no lower history file is offered and the old cluster's backups stay whole too.

**The first fix** refused the database for good if the agent was stopped at the end of that recovery, as it does a backup. The tester of the archive, a model, found that. This recovery has no target to go past, so it now runs again.
The next tester, a model, stopped the agent earlier. The check of an interrupted recovery then dropped the history files that make the skip, so the old timelines were used again. A skip now goes without that check.

| Argued and turned down | Why |
|---|---|
| Skipping a fixed number | It fails on a cluster that has skipped them before |
| A number from the clock | A promotion needs a file for each lower one, or `pg_resetwal`, which breaks the upgraded logical slots |
| Refusing to open with the old `archive_command` | An emptied folder, or pgBackRest after `stanza-upgrade`, has the same command |

**Cost.** One local commit in those epochs, and one more line in `pg_dumpall`. Each adoption on timeline 1 starts a single-user server once more. An upgraded cluster's first epoch is 202 above the note.

**Limits.** The note needs this release to have run, with archiving on, before the upgrade. Nothing is skipped if a base backup of the upgraded database was archived before its adoption, since its restore would stop at the gap.
So the manual still asks for an empty archive in those cases.

**Tests.** `TestAClusterThatArchivesNotesItsTimeline`, `TestASkipOfTimelinesThatWasStoppedEarlyStillSkipsThem` and `TestAnUpgradedDatabaseBeginsAboveItsFormerTimelines` in `internal/agent/postgres`.
