# A backup of an adopted Debian database did not start

Status: fixed
Cases: `adopted_debian_backup_does_not_start`

Found by the tester of the operator's tools, a model.

**How it showed.** As a plain server it ended with "could not load pg_hba.conf".

**Cause.** Debian keeps that file in `/etc`, and the adoption supplied only `postgresql.conf`.

**Fix.** It supplies `pg_hba.conf` and `pg_ident.conf` too.

**Cost.** None.

**Test.** `TestAnAdoptedDatabaseGetsTheFilesThatARestoreNeeds`.
