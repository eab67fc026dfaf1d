# A standby was rebuilt in place while it had the only other copy of a commit

Status: fixed
Cases: D32, `half_full_disk_stops_failover`

**Found by** the developers, in the simulation and by reading.

**How it showed.** A new primary could not open without a diverged standby, and had it rebuilt. If the primary's disk was lost meanwhile, the commits that only those two had were gone, and the cluster stayed down.

**Cause.** No majority without that standby exists before the opening, so no [leave](../data-gate.md) can be given, and a rebuild changes the files in place.

**Fix.** `postgres/keep.go`. Such a rebuild first copies the data directory, the log and each tablespace aside, each on its own disk, and then notes that the copy is whole.
Whoever finds that note beside an unfinished rebuild renames the old files back. The node then starts and votes with its old log. The built-in database already copied beside its old data.

**Turned down.** Copying the new database beside the old loses the rewind, and the server would have to replay in other paths than its own. Hard links do not protect a file from replay.
Letting the standby win instead only makes the winner the diverged one.

**Cost.** The cluster stays down for one local copy of the database more, which is quick where the file system shares blocks. Without the room for it, it waits for a dead node or the operator.
A tester showed that this stopped the commonest case, a third node that is far behind. There the winner and the last primary are a majority with every commit, so the copy is left out if there is no room.
If the winner's disk is lost just then, the cluster waits for the operator, and the last primary has the commits.
An interrupted rebuild of this kind starts over. No other rebuild pays anything.

**Left.** The built-in database has no identity for the moment of its swap. A crash just then, with the primary's disk lost too, stops the cluster.

**Tests.** `TestTheWinnersDiskMayBeLostWhileAStandbyThatItNeedsIsRebuilt`, and the random schedules, which no longer excuse a stall. `TestAStandbyFarBehindNeedsNoRoomBesideTwoPrimaries` has the exception. `TestAKeptDatabaseOutlastsARebuildThatIsCutShort` cuts a real one.
