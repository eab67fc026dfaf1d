# The log cannot keep up, with most cores idle

Status: open
Cases: `bulk_load_stalls_every_commit`, `failover_backlog_never_clears`

**Found by** testers (models), on commit 18bf6ada. Each case's docstring has the steps.

**Cause.** Probably segments of 1 MB, each of which every server creates, zeroes, syncs and renames in the path of commits. With 16 MB the bulk load passed 4 runs of 4, the crash 2 of 2, and a checkpoint 1 of 2. Figures whose files were in memory hid it.

**Fix.** None has been tried. Small segments were chosen to shorten a failover, so the options must be compared on a real disk.

**Test.** Those cases, in `test/known/cases`, are expected to fail.
