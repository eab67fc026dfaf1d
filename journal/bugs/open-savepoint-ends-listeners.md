# A commit with an open savepoint ended the listeners at a failover

Status: fixed
Cases: `open_savepoint_ends_listeners`

**Found by** a reviewer of the code, a model. They got 08006 at most crashes beside pgJDBC's autosave.

**Cause.** The marker, the copies and the rows were logged under a subtransaction's xid, and looked up by the commit's. So it passed for a direct connection's.

**Fix.** The scan gives each record the xid of the commit that lists its subtransaction. Rows that `COPY` wrote now show a commit's database too.

**Cost.** The scan describes each commit record.

**Test.** `openSavepoints` in `TestAdvisoryLocksAcrossAFailover`.
