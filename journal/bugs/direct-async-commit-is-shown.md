# A direct connection's `synchronous_commit = off` shows a commit that a failover loses

Status: open
Cases: `direct_async_commit_is_shown`

Found by the developers.

**How it shows.** A direct connection turns the setting off and inserts a row. A client of a proxy counts it, and a failover loses it.

**Cause.** PostgreSQL shows such a commit before it is even flushed. It logs no line and makes no system call on the way, so [the gate](../log-gate.md) has nothing to hold, and no setting can forbid it.

**Tried.** [Holding every reply](direct-connections-cut-waits.md), twice. That made all transactions three to five times as long, and stopped them all while one commit waited. For this bug each reply would also have to wait for a flush.
To hold only while a direct connection exists would miss one that logs in and commits within a lease, and any monitoring session would slow the whole fleet. That was only argued.

On PostgreSQL 18 an ordinary role also turned the setting off after `REVOKE ALL ON PARAMETER synchronous_commit FROM PUBLIC`, and despite its own default.

**Reviewed** by a reviewer of the tests, a model. Agreed that no setting or gate can close it, but not that nothing can. Both attempts waited only for what was flushed, and were given up mainly for their cost.
Left to try: hold each reply until the quorum has all that the primary has inserted in its log.
