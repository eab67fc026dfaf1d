# An agent's own copy ended the report of a hole in the archive

Status: fixed
Cases: `new_node_clears_hole_report`

Found by the tester of the operator's tools, a model.

**How it showed.** After a standby's disk was replaced, `holdfast check` said "ok", though the only backup's restore ended at the hole.

**Cause.** Any later `.backup` file passed for the operator's base backup, and the agent's `pg_basebackup` leaves one too.

**Fix.** That has a label of its own, and the file is read. An agent of commit e453cbd gives none.

**Test.** `TestAHoleInTheArchiveIsReportedUntilABaseBackup`.
