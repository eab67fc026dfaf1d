# Stopping the rest after a crash leaves the last segment unarchived

Status: open
Cases: `crash_then_stop_leaves_commits_unarchived`

Found by the developers.

**How it shows.** The primary has crashed and none has followed. The last agent exits with 0, and a restore has 0 of 20 rows.

**Cause.** Only a primary [ends and archives a segment](planned-stop-leaves-commits-unarchived.md).

**Not tried.** A standby that stops with no primary could say that it has log beyond the archive's mark.
