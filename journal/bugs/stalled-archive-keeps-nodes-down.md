# A stalled archive kept former primaries down

Status: fixed
Cases: `stalled_archive_keeps_nodes_down`

Found by the tester of the operator's tools, a model.

**How it showed.** The archive's disk froze. Each former primary stayed `starting`, and after the second nothing was served.

**Cause.** A start waits for every process that has inherited the server's lock. The archive's `cp` had, and could not be killed in its wait for the disk.

**Fix.** Once only the archiver's programs are left, and all have been killed, the agent leaves that lock to them and takes a new one.

**Cost.** None.

**Test.** The case, in `test/known/fixed`.
