# A role that was being renamed was taken for dropped

Status: fixed
Cases: R1

**Found by** CI, where `TestSessionsStayWithTheirOwnRoleAndDatabase/pg15` failed once: an open session of a role that had only been renamed got FATAL 08006, "its role has been dropped".

**Cause.** A proxy looks up each open session's role by OID once a second. The query turned the OID into a name with `pg_get_userbyid`, and looked for that name in `pg_authid`.
The function reads the catalog cache, which is current, and the scan reads the query's snapshot. A rename that committed between the two left no row. The names of a role's groups, which `pg_hba.conf` rules match, were read the same way.

**A wrong guess.** The proxy's log named another role, which really had been dropped and made again, so two lookups of one batch seemed to have been mixed up. They were not.

**Fix.** Both are joined by OID, within the snapshot. It costs nothing.

**Test.** `TestALookupThatMeetsARenameFindsTheRole` in `internal/control/pgservices` holds a snapshot from before the rename. It failed every time without the fix.
