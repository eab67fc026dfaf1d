# A refused DROP TABLESPACE made a sound tablespace look lost

Status: fixed
Cases: `refused_drop_condemns_tablespace`

**Found by** the second tester of the cluster side, a model. A node that was restarted within 2 s of such a command did not start. It came with [the stamps](tablespace-disk-forgets.md), and no release had it.

**Cause.** PostgreSQL removes each empty directory that it meets before it finds one with files, and so the stamp. The agent took a missing stamp for an old disk.

**Fix.** A tablespace is condemned for an old stamp, or for having neither a stamp nor files.

**Cost.** A disk that comes back from before its first stamp, with files, passes.

**Test.** `TestATablespaceIsNeitherSharedNorTrustedWhenItComesBackOld` in `internal/agent/postgres` removes the stamp before a start.
