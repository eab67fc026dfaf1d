# A session that could not end held up a promotion

Status: fixed
Cases: `stopped_backend_holds_up_promotion`

**Found by** the tester of the fixes to change streams, a model.

**How it showed.** With a failover slot whose consumer was behind, and one of the winner's backends stopped by a signal, the cluster had no primary for the 25 s that were watched.

**Cause.** [The fix for pruned catalog rows](promoted-copy-loses-catalog-rows.md) waited without a limit for the sessions that it had terminated.

**Fix.** The agent also sends them SIGCONT. If one is still there after 10 s, the copies that it could spoil get a mark and no longer count, so they are dropped before the epoch opens.
The agent's own session may be among those ended, so it tries again if the server has no free connection.

**Argued, and turned down.** Keeping the slot could lose changes silently. SIGKILL would restart the server, whose vote may then not be enough.

**Cost.** A backend that takes no interrupt costs such a failover 10 s, and the slot.

**Tests.** `TestAStoppedSessionCostsNeitherThePromotionNorTheSlot` and `TestASessionThatCannotEndCostsOnlyTheCopiesThatItCouldSpoil` in `internal/agent/postgres`.
