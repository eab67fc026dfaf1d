# A standby whose data disk had stalled won an election, and the cluster stayed down

Status: fixed
Cases: `stalled_successor_stops_cluster`, `switchover_beside_stalled_disk`

**Found by** the tester of the operator's tools, a model.

**How it showed.** A switchover in a quiet cluster of three chose that standby. Its promotion hung for as long as the disk did.

**Cause.** The trial write to the tables' disks bore on neither the successor nor the vote. And the old primary had restarted, so no other election was possible without the winner.

**Fix.** A standby whose trial write has taken three failure timeouts is not promotable, is refused as a switchover's target, and says so in its vote. Another voter then wins, and first fetches its log if that is longer. A winner whose promotion and trial write both take that long is replaced where the votes allow it.

**A first try** still counted on that standby's vote in a switchover to another. The tester of the cluster, a model, showed that it never comes if the agent's files are on the same disk. Now it does not count.

**Cost.** Of three nodes, a switchover is refused while one has stalled. A standby with a very busy disk stops being the successor.

**Left.** [A disk that stalls just as its node wins](winner-with-a-stalled-disk.md).

**Tests.** `TestAStandbyWhoseTablesStallWinsNoElection` and `TestAWinnerWhoseTablesHaveJustStalledIsSoonReplaced`.
