# A WAL sender that stands still on its way out counts beside its successor

Status: fixed
Cases: `standby_counts_twice`, D6

**Found by** the developers, by reading. It takes no debugger: a terminated sender that is let run for 20 µs at a time can be stopped at the spot. On five nodes and PostgreSQL 15, a commit that one standby had was then acknowledged in 3 runs of 3.

**Cause.** [A sender frees its slot before it stops counting](../postgres-promotion.md#one-standby-that-counts-as-two), and the server counts senders.

**Fixed: the acknowledgement.** Where a commit needs two standbys or more, the frontier says `Wary` without `Hold`. A commit's reply then waits until the agent has counted the standbys by name. The barriers of the proxies' services do too.

**Cost.** With four nodes or more, a round trip to the agent for each commit. On 1+4 with PostgreSQL 18, on one machine at a load of 120 to 160, as medians of three alternating runs of 3 s:

| Mean latency, ms | Before | After |
|---|---|---|
| One `INSERT`, one client | 0.68 | 1.36 |
| The same, 16 clients | 1.9 | 4.3 |
| `pgbench -N`, one client | 1.6 | 2.8 |
| The same, eight clients | 3.3 | 4.4 |

The request for that once waited for the gap of a large fleet, 3.6 ms with 12 proxies, and often twice. It now waits 1 ms at most. On 1+3 at 1,200 operations a second, a write took 0.5 to 0.8 ms longer than a read before, and 0.1 to 0.3 ms after, in the calm runs; in the crowded ones both varied by more.
The count stays though there is a gate now: without it, a silenced log would turn a commit that is shown early into one that is acknowledged and lost.

**Turned down.** Doubting only a commit that has taken longer than a reconnection would be nearly free, but rests on a guess at how fast that can be.

**That was not all.** The server had ended the wait, so another transaction on the primary could see that commit, and a subscription's worker confirmed it. To lose it, the primary and that standby must both die before a second standby has it.
Holding every reply would close the first, and [was tried and not kept](direct-connections-cut-waits.md).

**What did not close it.** The server shows the commit in the same step that ends the wait, so the second sender must not start while the first still counts, or no reply may be believed.
The slot is the only limit for each standby, and is freed too early. `max_wal_senders` is held long enough, but is shared by all standbys and backups. An agent that admits each reconnection [was built and lost](../../experiments/standby-counts-twice).
To hold replies only in doubt comes too late: a proxy believes a frontier for a lease, and the second sender's first reply can come within milliseconds.

**Fixed: the showing.** [The gate on the server's log](../log-gate.md#senders) lets the second sender start only once the first has gone.

**Tests.** `TestACommitThatTheServerMiscountsIsNotAcknowledged` in `internal/agent`, `TestAStandbysSenderStartsOnlyOnceItsFormerOneHasGone` in `internal/agent/postgres`, and `TestANewSenderWaitsForACountThatMayHaveMetItsFormerOne` in `internal/agent/loggate`.
