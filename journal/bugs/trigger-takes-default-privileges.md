# The event trigger's function took default privileges, and spoiled dumps

Status: fixed
Cases: `trigger_takes_default_privileges`

**Found by** a case on PostgreSQL 15. After a role with default privileges on functions was dropped, each dump revoked a right on `holdfast_ddl` from a number, and its restore failed.

**Cause.** The function was made under the superuser's default privileges, and `ALTER EXTENSION ADD` recorded them in `pg_init_privs`. Before PostgreSQL 17, `DROP OWNED` leaves that record.

**Fix.** Those grants are revoked before the function joins the extension.

**Test.** `TestTheTriggerIsNotDumpedForARoleThatHadDefaultPrivileges` in `internal/control/pgservices`.
