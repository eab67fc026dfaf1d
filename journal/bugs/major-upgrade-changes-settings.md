# A major upgrade changed the time zone and other settings

Status: fixed
Cases: `major_upgrade_changes_time_zone`, `major_upgrade_loses_alter_system`, `upgraded_backup_trusts_everyone`

Found by a reviewer of the code, a model.

**How it showed.** After the manual's upgrade, `TimeZone` was the host's and `max_wal_size` 64 MB. What `ALTER SYSTEM` had set was gone, and later backups had `trust` rules.

**Cause.** `pg_upgrade` carries no settings file over, and `initdb`'s outranks the agent's defaults.

**Fix.** The manual copies the old files. In case that is left out, the primary notes which of them have settings, in the comment on the agent's role, which the upgrade keeps. The adoption is refused without those.
If none had any, the agent takes `initdb`'s lines out. It refuses instead if the server has run since the upgrade, as its applications may have come to know them.

**Wrong guess.** The comment could have held the settings themselves, but every role can read it, and a command may have a password.

**Limit.** A cluster that never ran this release has no note, so only the manual's step keeps its `ALTER SYSTEM`.

**Cost.** One small commit, the first time that a file has a setting. The primary's agent reads both files ten times a second.

**Tests.** `TestAnUpgradedDatabaseKeepsItsSettingsOrIsRefused` and `TestAMajorUpgradeGoesAsTheManualSays`.
