# A crash while a commit removed files lost its notification

Status: fixed
Cases: `notification_after_truncate_missed`

**Found by** a reviewer of the code, a model. The listener went on without it, and with no error.

**Cause.** A hub took a free lock for notifying as proof that earlier commits had signalled it. PostgreSQL frees the locks, removes files, and signals last.

**Fix.** The proof has three steps: the lock is free; the agent has seen the end of each transaction of that database that had neither an xid nor a snapshot; the hub's backend has answered once more.
The hub cannot take the second itself, since an ordinary role does not see others' transactions. A `NOTIFY` of its own would do, but would commit several times a second for ever.

**Cost.** A call to the agent, a reading of `pg_stat_activity` and a Sync for each ping. A switchover waits up to 100 ms for that, where it waited 30.
An agent of e453cbd cannot answer, so until the primary's is upgraded, a commit of a direct connection since the hub's last notification ends its listeners at a failover.

**Test.** `TestTheAgentWaitsForACommitThatIsRemovingFiles`, `TestAHubsPositionWaitsForTheSignalsOfEarlierCommits`.
