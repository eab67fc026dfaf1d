# NOTIFY made it too late to choose an isolation level

Status: fixed
Cases: none

**Found by** a tester, a model. `NOTIFY c; SET TRANSACTION ISOLATION LEVEL ...` got 25001, in a block or outside one. So did one Query that chose the level first and notified later.

**Cause.** The proxy signs a transaction's notifications with the session's PID, and did so by `SELECT pg_notify(...)`. A query takes the snapshot, and `NOTIFY` does not.

**Fix.** Until the snapshot is taken it signs with `NOTIFY`, unless the statement is alone in its transaction and Query.

**Cost.** That text has the PID in it, so a backend prepares it for each such session, and `pg_stat_statements` lists each.

**Test.** `notify-leaves-the-isolation-level-open` in `test/protocol/testdata/async.txt`.
