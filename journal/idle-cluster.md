# An idle cluster

**Decision.** Idle work that no timer needs is dropped where that is simple. The goal was a tenth of a core for three nodes and two proxies. **It was missed: about 0.3 is left.**

## Where it goes

`holdfast up` on PostgreSQL 18 with six idle sessions, by the scheduler's counts over 8 s, on four cores of a shared virtual machine at a load of about 90. Milliseconds a second, in two pairs of runs side by side.

| | Before | After |
|---|---|---|
| Agents, with etcd | 207, 232 | 186, 202 |
| Servers | 106, 110 | 70, 82 |
| Proxies | 37, 43 | as before |
| All | 354, 389 | 297, 325 |

"Before" lacks [the surveys](many-databases.md) too, which account for about 25. The second "after" includes the patch below, which gained 6.

No one thing is large. A third of an agent's time is Go's scheduler and monitor, a seventh `Status`, and about as much etcd with its gate. Each small message costs some eight wakings of threads and 0.3 ms, and each query 0.4 ms more in a server whose caches are cold.
The timers alone come to several hundred such events a second: heartbeats, their answers and `Status` each 50 ms, etcd's ticks and heartbeats as often, and the proxies' leases and reports.
By that estimate they cost over a tenth of a core here by themselves.

## Options

The first five were measured only together.

| Option | |
|---|---|
| The slots and the tablespaces' stamps are looked at twice a second once nothing has changed for 2 s | Kept |
| Processes are listed for their priority only if the postmaster has a child without one | Kept |
| The watch for direct DDL reads `pg_locks` only while some transaction has an xid | Kept. It halved that backend's time, from 13 to 7 |
| The login authority's certificate is signed once, and not six times a second | Kept. It was 2% of the agents' time |
| Raw socket calls for more of the agent's connections | Kept |
| An idle proxy sweeps each 100 ms | Worse. A wait of over 50 ms gives the processor up, and wakings went from 600 a second to 1,400 |
| Each 50 ms, [as a patch](../experiments/idle-cluster/resting-sweeps.patch) | 21 to 18 for each proxy. Too little for a second clock in the relay |
| One processor for each agent | 186 to 156. A reading of a catalog would then delay heartbeats |
| Slower heartbeats, ticks and `Status` while idle | Not tried. It is the only way to the goal that was seen, and a failover after a quiet time would be slower |
| The event trigger wakes the agent by a cancel | Argued only. One that misses the sleep is an error in the log, and ends the watch |

## Still open

[Serving the frontier from one goroutine](frontier.md#one-goroutine-for-all-proxies) changed nothing here. In a later profile of an idle standby's agent, Go's scheduler had 26%, its monitor 19% and `Status` 10%.

The primary's `Status` reads `pg_stat_replication`, which copies the state of every backend. With 200 databases and several hundred backends that session took 60 to 140 ms a second.
