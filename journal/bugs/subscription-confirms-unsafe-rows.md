# A subscription that is made around the proxies runs for a moment without waiting

Status: open
Cases: none

**Found by** the developers, by reading. It was not reproduced in four tries.

**How it would show.** A subscription is made or changed on a direct connection or in a function, and replication fails within 50 ms. A failover then loses its rows.

**Cause.** The agent has yet to raise its `synchronous_commit`.

**Tried.** [The note on subscriptions](../subscriptions.md#what-is-left) goes through each hold that an agent could have on a worker. Only relaying the publisher's stream would close the gap, and that was not built.

**Test.** None.
