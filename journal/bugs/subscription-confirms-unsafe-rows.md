# A subscription that is made around the proxies ran for a moment without waiting

Status: fixed
Cases: `direct_subscription_loses_row`

**Found by** the developers, by reading. Four tries that raced the agent lost nothing. With the agent frozen just before the statement, a row was lost in each run.

**How it shows.** A subscription is made or changed on a direct connection or in a function, and replication fails before the agent has acted: within 50 ms, or while the agent stands still or is down. A failover then loses its rows.

**Cause.** The agent has yet to raise its `synchronous_commit`.

**Tried.** [The note on subscriptions](../subscriptions.md#what-is-left) goes through each hold that an agent could have on a worker. Only relaying the publisher's stream would close the gap, and that was not built.

Two more holds were argued. Keeping the launcher's process stopped would hold a new worker, but also `DROP DATABASE`, and not a running worker whose option is lowered.
A standing hush while there is no subscription would cover only a cluster's first.

**Test.** The case is an expected failure in `test/known`.

**Fix.** [An event trigger](../event-trigger.md) raises the option in the transaction that makes or alters the subscription, so no worker ever sees another value. It needs no agent. The agent still watches, for a database whose trigger has been removed.

**Test.** `TestDirectDDLFailsWhileTheAgentStandsStill` in `internal/control/pgservices`.
