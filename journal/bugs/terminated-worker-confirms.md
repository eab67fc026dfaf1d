# A terminated apply worker's successor confirmed a commit that no standby had

Status: fixed
Cases: `terminated_apply_worker`, `subscription_lock_blocks_rebuild`, `fifth_subscription_unguarded`

**Found by** the developers, by reading, and since reproduced.

**Cause.** The worker has committed locally when it waits for the standbys. Its successor confirms the local position to the publisher.

**Fix.** `postgres/turnstile.go`. A new worker first takes a shared lock on its subscription, as tested on 15.18 and 18. One session of the agent has that lock too, and another waits for the exclusive one, so every worker queues behind it.
The agent then puts a second pair in the queue, commits a barrier and withdraws the first. The lock is never free, so the agent need not be quick.

**Wrong guesses.**

| Try | What was wrong |
|---|---|
| A lock on `pg_replication_origin` | A login that rebuilds the cache of the catalogs waits for that too, so a standby that had to be rebuilt before it could confirm never was |
| Letting go when the postmaster died | The waiting worker confirmed before the agent had killed it |
| An open `ALTER SUBSCRIPTION`, begun once a worker had waited 20 ms | It left the first 40 ms open |
| The same, standing (argued) | It has an xid, which keeps `Frontier.Visible` back, and fails when the user's own `ALTER` commits first. A request that only waits has neither fault |
| Turnstiles for only four subscriptions, to spare connections | The tester of the cluster, a model, lost a row of the fifth. Each now has one, `max_connections` has room for them, and beyond four they are polled and replaced more slowly |
| `wal_receiver_status_interval = 0` (argued) | A worker confirms only every half minute, which keeps the publisher's log and stalls a synchronous one |

**Cost.** Two sessions, two logins a second and 50 queries a second for each enabled subscription, and vacuum's horizon is up to 1 s old. On PostgreSQL 18, at a load of about 60 on 32 cores, in one run each:
the first copy of 100 small tables went from 1.6 to 8.6 s, and an `ALTER SUBSCRIPTION` from 13 to 47 ms. Applying rows does not touch the lock.

**Left.** The lock goes with the agent's connections. [A cancel](cancelled-worker-confirms.md) needs no successor.

**Test.** `TestASignalMakesNoWorkerConfirmAheadOfTheStandbys` in `internal/agent`, which stops the agent for the signal, and `TestAStandbyIsRebuiltWhileASubscriptionsWorkerIsHeldBack` and `TestEverySubscriptionHasATurnstileAndRoomForIt` in `internal/agent/postgres`.
