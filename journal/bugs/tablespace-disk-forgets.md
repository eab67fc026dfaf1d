# A tablespace's disk came back old, and the node served from it

Status: fixed
Cases: `tablespace_disk_forgets`, `tablespace_blocks_clone`

**Found by** the tester of the cluster side, a model. A standby counted 1,193 of 2,001 rows, and so did everybody once it was the primary. A copy that was interrupted never began again, since the tablespace was not empty.

**Cause.** A node was judged by its data directory alone. `pg_basebackup` fills tablespaces before it links them, and wants them empty.

**Fix.** The agent stamps each tablespace with the time, within 0.2 s of a checkpoint and otherwise every 2 s, and then notes that in its own directory. A stamp that is older or missing keeps the server from starting, and the node asks to be rebuilt.
A database with tablespaces is copied by comparing files. That takes over a directory only if it is empty or has this node's stamp, and never one that the source sees too.

**Wrong guesses.** A file as the stamp would keep `DROP TABLESPACE` from working. Comparing it with the checkpoint would condemn every node after a power loss just behind one.

**Left.** A snapshot that is younger than the last stamp has [a check of its own](tablespace-old-since-last-stamp.md).

**Cost.** Three flushes every 2 s, and up to five times a second on a busy standby, only where there are tablespaces.

**Test.** `TestATablespaceIsNeitherSharedNorTrustedWhenItComesBackOld` in `internal/agent/postgres`.
