# History files were offered to the archive that were not the cluster's to give

Status: fixed
Cases: `restore_overwrites_history`, `upgrade_disputes_history`

**Found by** the tester of the operator's tools, a model.

| How it showed | Cause |
|---|---|
| A cluster was founded on a restore to an earlier timeline. pgBackRest and `cp` then overwrote the later timelines' history files with placeholders, and those timelines could no longer be restored | The agent writes a placeholder for every lower timeline that `pg_wal` lacks, and offered them all |
| After an upgrade from 3599dc4, the manual's `archive_command` refused a history file for good, and `holdfast check` gave an error. The archive was whole | That release wrote other bytes than the server does, and a primary with no mark offers every history file again |

**Fix.** Nothing below the timeline on which the cluster was founded is offered. That timeline is the one before the history's last gap of over 100, which founding leaves. A file that 3599dc4 wrote is never offered. Neither costs anything.

**Considered.** Keeping the founding timeline in the mark would not serve a standby under `archive_mode = always`, whose mark is the primary's.

**Test.** `TestAClusterOnARestoreLeavesTheEarlierTimelinesAlone` and `TestAHistoryFileOfFormat1IsNotOfferedAgain` in `internal/agent/postgres`.
