# A node whose volume was not mounted gave up its data

Status: fixed
Cases: `missing_tablespace_is_copied_to_the_data_disk`

**Found by** a tester (a model). A standby that booted without a tablespace's directory deleted the link, and copied the tablespace to its data volume again and again. The same happened to `pg_wal`.

**Cause.** A link that led nowhere counted as damage, and a rebuild replaces whatever it cannot follow.

**Fix.** Such a link stops a start and a rebuild, and `holdfast status` names it. If the volume is lost, the operator makes the directory, and the node is rebuilt into it.

**Test.** That case, in `test/known/fixed`.
