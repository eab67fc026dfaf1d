# A subscription's worker had a row in the middle of a replayed transaction

Status: fixed
Cases: `subscription_overtakes_replay`

**Found by** a reader of the code, a model. A transaction added 1 to a subscribed row, and the publisher then set it to 100. After a failover the transaction committed, and the row had 101.

**Cause.** The gate that gives the start of an epoch to the replays holds back only the proxies. Workers start with the promotion.

**Fix.** Before each answer that vouches for a replay, the agent asks whether a worker has committed since the promotion, or copies a table. If so, the replays that are left get 40001.
So that they are in time, it locks `pg_subscription_rel` right after the promotion, on a connection opened before it. A worker reads that catalog before it changes a table.

**Wrong guess.** A lock asked for once the promotion had been reported lost to a worker with a change waiting in 7 of 13 runs.

**Not airtight.** That lock cannot be taken on a standby, so a worker can come first, and the replays then fail. Under Patroni the agent comes too late to try.
A table's first copy that begins and ends between two answers goes unseen.

**Cost.** One query at each failover. Subscriptions wait for up to 2 s. Where a worker comes first, open transactions that have written get 40001, whatever their tables.

**Test.** `TestNoReplayCommitsAfterASubscriptionHasHadItsRow` in `internal/agent`. Only the case shows the lock at work.
