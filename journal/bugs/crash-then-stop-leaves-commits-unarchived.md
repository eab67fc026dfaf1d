# Stopping the rest after a crash left the last segment unarchived, without a word

Status: fixed
Cases: `crash_then_stop_leaves_commits_unarchived`

Found by the developers.

**How it showed.** The primary had crashed and none had followed. The last agent exited with 0, and a restore had 0 of 20 rows.

**Cause.** Only a primary [ends and archives a segment](planned-stop-leaves-commits-unarchived.md).

**Fix.** `postgres/leftlog.go`. An agent that stops, and reaches no primary, reads its server's log from the archive's mark on. If that has a commit, it says which directory to keep, and exits with 1.
A primary that is stopped first logs a message, by which its standbys know that it answers for the archive itself.

**Turned down.** A standby cannot archive its part of the segment. The crashed primary may have completed that, and a careful `archive_command` would refuse the whole one when it returns.

**Cost.** Such a stop takes up to 5 s longer beside silent hosts, and a read of the log. A standby that is stopped in the middle of a switchover can give a false alarm.

**Tests.** The case, and `TestAServerThatStopsWithNoPrimarySaysWhatTheArchiveLacks`.
