# A restore or a major upgrade, done as the manual said, went wrong

Status: fixed
Cases: `restore_skips_archive`, `adopt_after_pitr`, `major_upgrade`, K31

Found by the tester of the operator's tools, a model. All three cases passed already when their causes were looked at again.

| How it showed | Cause | Fix |
|---|---|---|
| A backup that awaited its recovery was served without the archive | It has `holdfast.format`, so the checks of adoption were skipped | It is recovered, or refused. One way was left: a new cluster without `adopt = true` served a backup that had no `recovery.signal`, as one made for a standby has not. That is refused too |
| Every promotion after a recovery to a point in time ended the server | The spent target in `postgresql.conf` counted again | The command line empties every target |
| `pg_upgrade` could not log in, and its result was never adopted | The data directory's `pg_hba.conf` rejected everyone, and the agent's role existed | `initdb` writes ordinary rules, and adoption alters the role. The manual now has the commands |

`adopt_after_pitr` was also run from a copy that writes the proxy's credential and demands that the cluster opens.

**Cost.** None.

**Tests.** `TestABackupIsRestoredToTheLastRowAfterAFailover` and `TestAMajorUpgradeGoesAsTheManualSays` run the manual's commands.
Also `TestABackupIsNeverServedWithoutItsRecovery` and `TestWhatAFileOrAlterSystemSaysDoesNotStopAStandby`.
