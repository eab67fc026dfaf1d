# A promoted standby pruned catalog rows that its slot needed

Status: fixed
Cases: `promoted_copy_loses_catalog_rows`

**Found by** the tester of the core, a model.

**How it showed.** After a switchover a failover slot gave 30 of 400 rows, and no error. Standbys that replayed the pruning invalidated their copies (`rows_removed`, logged as a conflict with an xid horizon): in three runs of three before the fix, and none of three after it. That may be what [a reviewer had seen](failover-costs-a-slot.md).

**Cause.** The anchor moves a standby's catalog horizon back. A backend keeps the last one that it has worked out (`GlobalVisCatalogRels.maybe_needed`), and never asks again about a row below that.
A standby prunes nothing, but after the promotion such a backend does, merely by reading a catalog. The agent's own sessions could.

**Fix.** `postgres/slothorizons.go`. A new copy gets a mark with the time and the standby's next xid. If the copy's `catalog_xmin` is still below that xid at a promotion, the agent first ends every session from before that time, and [waits up to 10 s](stuck-session-holds-up-promotion.md) until they are gone.
A copy without a readable mark counts as made just now.

**Argued, and turned down.** Ending the sessions when the copy is made would break a standby's readers at each new slot. Not counting the copy would lose the slot of a consumer that is behind.

**Cost.** With slots, a promotion has one query more. While a consumer has not caught up with a copy's making, the promotion also waits for those sessions to end, and the proxies open new backends. A direct session gets 57P01.

**Tests.** `TestASessionThatIsOlderThanACopyPrunesNothingThatItNeeds` and `TestNoSessionIsEndedForACopyWhoseConsumerHasCaughtUp` in `internal/agent/postgres`.
