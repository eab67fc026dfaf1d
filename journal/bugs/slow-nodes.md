# A stalled standby kept its reads, and a paused primary stopped a cluster

Status: fixed
Cases: `stalled_standby_keeps_reads`, `pause_beside_dead_standby_stops_cluster`

**A standby whose tables' disk had stalled** went on getting reads, which hung. Its log was on another disk, so it kept up.
It already reported the stall, for elections. The primary now also stops admitting it for reads, and the proxies run those that hang elsewhere.

**With one of three nodes down, a pause of 1.5 s of the primary's server** left no primary until the third was back. The agent killed the silent server, and a restarted node and an absent one are [too few](../restart-rules.md).
The primary now resigns only if an election could succeed with its own vote as a restarted one. Otherwise it waits for its server, or for the absent node.
Keeping the trust across a restart under one agent was turned down: a server that hangs may do so because of its disk, and the kill would lose its open transactions for nothing.

**Tests.** `TestAStandbyWhoseTablesHaveStalledServesNoReads`, `TestASilentServerIsReplacedOnceASuccessorCanBeElected` and `TestNoNeedlessFailover` in `internal/cluster`.
