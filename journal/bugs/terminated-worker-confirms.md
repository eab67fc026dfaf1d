# A terminated apply worker's successor confirmed a commit that no standby had

Status: fixed
Cases: `terminated_apply_worker`, with a pause of 0.2 s before the signal; `subscription_lock_blocks_rebuild`

**Found by** the developers, by reading, and since reproduced.

**Cause.** The worker has committed locally when it waits for the standbys. Its successor confirms the local position to the publisher.

**Fix.** A new worker first locks its subscription, as tested on 15.18 and 18. Every 20 ms the agent looks for a worker that has waited that long. It then begins an `ALTER SUBSCRIPTION` of each, commits a barrier beside that, and abandons it.

**A first try** locked `pg_replication_origin`. A tester showed that a login which rebuilds the cache of the catalogs waits for that too, so a standby that had to be rebuilt before it could confirm never was.
A second let go when the postmaster died, and the waiting worker confirmed before the agent had killed it.

**Turned down.** A standing lock would close [the first 40 ms](subscription-confirms-unsafe-rows.md) too, but needs a transaction that is always open.
With `wal_receiver_status_interval = 0` a worker confirms only every half minute, which keeps the publisher's log and stalls a synchronous one.

**Cost.** One session and 50 queries a second while a subscription exists, and a login to each subscribing database for each long wait.

**Left.** The lock goes with the agent's connection.

**Test.** `TestATerminatedWorkersSuccessorWaitsForTheStandbys`.
