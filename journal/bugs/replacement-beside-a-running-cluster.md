# A copy could replace a cluster that still ran

Status: fixed
Cases: `replacement_beside_a_running_cluster`

Found by a tester, a model.

**How it showed.** `adopt --replace` succeeded beside the running source. Restores of the source's backups then followed the copy, and lacked its later commits. The manual said to stop the source, and nothing checked.

**Cause.** A copy did not know where its source ran.

**Fix.** Each node keeps the servers' addresses in `holdfast.servers`, which every backup takes along and a trial leaves alone. `--replace` is refused while `pg_isready` has an answer from one. A login would tell the source from a stranger at its address, but the copy may have another secret. So the refusal also says how to strike an address out.
The new cluster's own addresses are left out, since a restore in place has the same.

**Limits.** Backups of plain servers, and those taken before this fix, have no list. A source that is cut off, or comes back later, is not seen; its `holdfast check` then fails, if the archive refuses its history file.

**Found on the way.** An agent that was restarted straight after `--replace` began as a trial again. The command now waits until its node has heard.

**Test.** The case.
