# A subscription can still lose rows, or a table, in a failover

Status: open
Cases: `first_table_sync_hangs`

**Found by** the developers, by reading, and since reproduced.

| How it shows | Cause |
|---|---|
| The primary dies as a table's first copy ends. That table gets no more rows | The slot is dropped on the publisher before the standbys have the table's new state |
| A subscription is made or changed on a direct connection or in a function, and replication fails within 50 ms. Not reproduced in four tries | The agent has yet to raise its `synchronous_commit` |

**Tried.** [The note on subscriptions](../subscriptions.md#what-is-left) goes through each hold that an agent could have on a worker. Only relaying the publisher's stream would close both, and that was not built.

**Test.** The case is an expected failure in `test/known`.
