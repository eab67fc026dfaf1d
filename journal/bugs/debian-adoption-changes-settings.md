# An adoption changed the time zone

Status: fixed
Cases: `adopted_backup_loses_its_settings`

**Found by** a tester of the operator's tools, a model, with the case `debian_adoption_changes_settings`, which passes now and is not kept.

**How it showed.** A database in Debian's layout went from the time zone that `initdb` had chosen to UTC, and a query no longer found its row.

**Cause.** The agent wrote an empty `postgresql.conf`, though `postmaster.opts` named the real one.

**Fix.** `postgres/outerconf.go`. A single-user server reads that file and its includes, and the settings that bear on answers go into the data directory's file, which standbys and backups copy. If the file is gone and there is no other, the adoption is refused. So is that of a base backup, which names no file, until it has a `postgresql.conf` or `agent.settings` has a time zone.

**Cost.** One more run of a single-user server in such an adoption.

**Test.** `TestAdoptionKeepsSettingsFromOutsideTheDataDirectory`, and the case.
