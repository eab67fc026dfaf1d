# Under Patroni, a standby whose agent is down drops the archive's backlog

Status: open
Cases: `patroni_agentless_standby_leaves_hole`

Found by the developers.

**How it shows.** The archive fell 40 segments behind meanwhile. After a failover it got the last of them, and not the first.

**Cause.** The slot that holds the backlog is temporary, and ends with the agent's connection. Only `wal_keep_size` is left. No fix has been tried.
