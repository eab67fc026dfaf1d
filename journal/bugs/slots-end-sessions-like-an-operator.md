# Sessions that a promotion ended for a failover slot counted as direct terminates

Status: fixed
Cases: `worker_dies_after_slots_end_sessions`

**Found by** a tester, a model, with the checker of clients' records. A worker died 10 s after a promotion, and 12 lone writes got 40001.

**Cause.** As in [the earlier bug](promotion-counts-as-a-terminate.md), but for [the sessions that are older than a slot's copy](promoted-copy-loses-catalog-rows.md).

**Fix.** The agent waits until these have gone, while the server is still a standby, and a backend is counted before it leaves `pg_stat_activity`. So it reads the count before and after, and passes over the difference. No write can be among it.

**Argued, and turned down.** Naming each, as is done for the readers that hold up replay. The query ends the agent's own connection too, so its result can be lost. And each session that closes by itself meanwhile leaves a spare name, which could hide an operator's terminate on the new primary.

**Cost.** Two more queries, only in a promotion that ends such sessions. Each is given 250 ms, after which the sessions count as before.
