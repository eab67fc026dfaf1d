# Founding a cluster again overwrote a lost epoch's history file in the archive

Status: fixed
Cases: `refound_overwrites_history`

**Found by** the tester of the operator's tools, a model. A majority was lost for good, and the cluster was founded again on a survivor that had missed an epoch.
pgBackRest and `cp` then replaced that epoch's history file with a placeholder, so its commits, which only the archive had, could not be restored. Its segments are untouched.
The manual's `archive_command` refuses to overwrite, and is safe.

**Cause.** The new cluster skips 100 timelines and archives a placeholder for each, since a restore looks for the latest timeline only up to the first missing file.

**Why writing alone cannot fix it.** Without the placeholders, a restore of an earlier backup silently lacks all that the new cluster commits, which was [`refound_reuses_timeline`](unclaimed-timelines.md).
Offering only those that the archive lacks means reading the archive, and the agents have only a command that writes to it.

That leaves no choice that is right in both cases. Call the survivor's timeline T. If the lost nodes archived T+1, the agent must not offer that name. If they did not, it must, or no restore from T gets beyond it.
The survivor's disk is the same in both, and so is all that an overwriting command answers. A number that cannot have been used, as from a clock, does not help: it is the run of files up to it that collides.
Nor can a placeholder serve the lost timeline, whose file must say where it forked. [After a major upgrade](major-upgrade-reuses-timelines.md) the files can be left out, since no backup needs them.

**Fix.** `postgres/founding.go`. The first promotion [asks the archive, or tests it, or is refused](../archive.md#founding-again). The case now gives a `restore_command` when the cluster asks for one, and also restores the new timeline.

**Test.** `TestFoundingAgainOverwritesNoHistoryInTheArchive` in `internal/agent/postgres`.
