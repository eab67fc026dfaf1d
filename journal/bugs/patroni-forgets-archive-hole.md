# Under Patroni, a hole in the archive was forgotten

Status: partly fixed
Cases: `patroni_forgets_archive_hole`, `patroni_copied_standby_leaves_hole` (open)

**Found by** the tester of the operator's tools, a model. A standby that had been copied anew during an outage of the archive was promoted. A restore had 0 of 6 commits, and the warning went at the agent's restart.

**Cause.** The list of files that the primary lacks was only in its agent's memory.

**Fix.** They stay in the watermark. So a later agent warns too, and a later primary that has them archives them. They leave it once the primary has the label of a later base backup. No server keeps log for them, since that could fill its disk.

**Limit.** The hole is reported and not filled. To fetch the files from another server, as Holdfast's own agents do, has not been tried. [Patroni alone does the same](../patroni-alone.md), so it is a limit in the manual.

**Test.** The case. The finder's also restored the backup, and passed. The one in CI checks in its place that a new backup ends the warning.
