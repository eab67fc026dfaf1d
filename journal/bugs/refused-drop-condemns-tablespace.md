# A refused DROP TABLESPACE made a sound tablespace look lost

Status: fixed
Cases: `refused_drop_condemns_tablespace`

**Found by** the second tester of the cluster side, a model. A node that was restarted within 2 s of such a command did not start. It came with [the stamps](tablespace-disk-forgets.md), and no release had it.

**Cause.** PostgreSQL removes each empty directory that it meets before it finds one with files, and so the stamp. The agent took a missing stamp for an old disk.

**Fix.** Without a stamp, the directory's own time counts, which removing the stamp has set. It costs nothing.

**A first try** let any files with no stamp pass, and so also a snapshot from before the first stamp.

**Test.** `TestATablespaceIsNeitherSharedNorTrustedWhenItComesBackOld` in `internal/agent/postgres` removes the stamp before a start.
