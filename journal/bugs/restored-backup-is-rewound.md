# A node that was restored from a base backup lacked commits

Status: fixed
Cases: `seeded_node_skips_part_of_its_backup`

**Found by** a tester (a model). A standby's lost disk was restored from `pg_basebackup`. It was "rewound", and 27,380 deleted rows were back.

**Cause.** A backup's control file is copied last, so its checkpoint is later than the one that the files need. The rewind began there, and nothing looked at `backup_label`.

**Fix.** A data directory with a `backup_label` that no rebuild has written is compared with the source's whole.

**Test.** That case, in `test/known/fixed`.
