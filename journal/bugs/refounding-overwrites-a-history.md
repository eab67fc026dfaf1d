# Founding a cluster again can overwrite a lost epoch's history file in the archive

Status: open
Cases: `refound_overwrites_history`

**Found by** the tester of the operator's tools, a model. A majority was lost for good, and the cluster was founded again on a survivor that had missed an epoch.
pgBackRest and `cp` then replaced that epoch's history file with a placeholder, so its commits, which only the archive had, could not be restored. Its segments are untouched.
The manual's `archive_command` refuses to overwrite, and is safe.

**Cause.** The new cluster skips 100 timelines and archives a placeholder for each, since a restore looks for the latest timeline only up to the first missing file.

**Why it has no fix.** Without the placeholders, a restore of an earlier backup silently lacks all that the new cluster commits, which was [`refound_reuses_timeline`](unclaimed-timelines.md).
Offering only those that the archive lacks means reading the archive, and the agents have only a command that writes to it. So the manual has the operator copy those files first.

**Test.** An expected failure in `test/known`.
