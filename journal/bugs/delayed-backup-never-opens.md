# A delayed standby's backup was restored with its delay

Status: fixed
Cases: `delayed_standbys_backup_never_opens`

Found by the tester of the operator's tools, a model.

**How it showed.** A cluster that was founded on such a backup stayed `starting` for the length of the delay, and nothing said why.

**Cause.** The backup has `recovery_min_apply_delay` in `postgresql.auto.conf`, and any recovery obeys it.

**Fix.** The recovery overrides it, and the adoption takes it out of that file.

**Cost.** None.

**Test.** `TestABackupOfADelayedStandbyIsRestoredAtOnce`.
