# A planned stop left the last commits out of the archive

Status: fixed
Cases: `planned_stop_leaves_commits_unarchived`

Found by a reviewer of the code, a model.

**How it showed.** After every agent had been stopped, a restore with the whole archive succeeded with 0 of 20 rows. A plain server's had all.

**Cause.** An agent stops its server with SIGQUIT, since a clean shutdown would release the commits that wait for standbys. PostgreSQL ends and archives its last segment only at a clean one.

**Fix.** The agent does both. It first gives the server a quorum that nobody can meet, so that no direct client is acknowledged behind the switch. If the archive does not take the log, the agent says so and exits with 1.
A primary that hands over does it too, before the drain and again within it, since its standbys may be stopping at the same moment.

**Cost.** With an archive, a primary's stop takes 0.1 s and a run of the command longer, and its switchover holds traffic for one run, 1 s at most. A failing archive adds 2.5 s, and a hanging one 15 s.
After SIGINT the standbys may take over only after `failure_timeout`, since the server's port stays open meanwhile.

**Limit.** If the primary has crashed and none has followed, stopping the rest archives nothing. The manual has the old directories kept until the restore is checked.

**Tests.** `TestAPlannedStopLeavesEveryCommitInTheArchive` and `TestAPrimaryThatIsToStopArchivesItsLastSegment`.
