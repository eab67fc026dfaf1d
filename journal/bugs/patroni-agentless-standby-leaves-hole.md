# Under Patroni, a standby whose agent was down dropped the archive's backlog

Status: fixed
Cases: `patroni_agentless_standby_leaves_hole`

Found by the developers.

**How it showed.** The archive fell 40 segments behind meanwhile. After a failover it got the last of them, and not the first.

**Cause.** The slot that holds the backlog is temporary, and ends with the agent's connection. Only `wal_keep_size` was left.

**Fix.** `observe/standin.go`. [That work](patroni-backlog-outlives-its-agent.md) is all SQL, so the primary's agent does it on the server of an agent that has been silent for a second, until 3 s after its return.

The case then showed a second bug. An agent that returned with a watermark from before the primary kept count took the cluster to archive nothing, and removed all the copies. It now asks its server too.

**The case** now waits for the primary's slot. It logs more than its `wal_keep_size` of 16 MB within that second, which the manual's 1 GB rules out.

**Cost.** A connection and a slot on that standby.

**Limit.** The standby's `pg_hba` must admit the primary's agent, which logs a warning otherwise. Nothing but `wal_keep_size` helps while both agents are down, and then no proxy writes.
