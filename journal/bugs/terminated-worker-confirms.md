# A terminated apply worker's successor confirmed a commit that no standby had

Status: fixed
Cases: `terminated_apply_worker`, with a pause of 0.2 s before the signal

**Found by** the developers, by reading, and since reproduced.

**Cause.** The worker has committed locally when it waits for the standbys. Its successor confirms the local position to the publisher.

**Fix.** A new worker first reads `pg_replication_origin`. Every 20 ms the agent looks for a worker that has waited that long. It then locks that catalog in a transaction of its own, whose commit waits for the same standbys and keeps the lock meanwhile, even if the agent dies.

**Turned down.** A standing lock would close [the first 40 ms](subscription-confirms-unsafe-rows.md) too. But it needs a transaction that is always open, is replayed on the standbys, and stops every login that has to rebuild the cache of the catalogs.
With `wal_receiver_status_interval = 0` a worker confirms only every half minute, which keeps the publisher's log and stalls a synchronous one.

**Cost.** One session and 50 queries a second while a subscription exists. While commits stand still, such a login waits too.

**Test.** `TestATerminatedWorkersSuccessorWaitsForTheStandbys`.
