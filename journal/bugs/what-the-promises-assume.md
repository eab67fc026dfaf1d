# A stopped clock or a stopped WAL sender could break a promise

Status: open
Cases: D6, D18

**Found by** the developers, by reading. Neither has been seen.

| What could happen | Cause |
|---|---|
| With four nodes or more, a reconnecting standby counts twice, and a failover loses that commit | One WAL sender stands still at [one of two spots](../postgres-promotion.md#one-standby-that-counts-as-two) in PostgreSQL's own code |
| A read is stale after a host was paused | Its monotonic clock stopped too, so [a lease](../lease-at-send.md) outlives its epoch |

**Not tried.** The first needs a change to PostgreSQL. The second needs a round of the quorum for each read, in place of a lease.

**Test.** None. It would take a debugger in the server, or a hypervisor.
