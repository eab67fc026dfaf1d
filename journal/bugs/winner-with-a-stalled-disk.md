# Of three nodes, a winner whose disk has just stalled held the cluster up

Status: fixed
Cases: `winner_with_stalled_disk`

**Found by** the developers, by reading [the fix for stalled standbys](stalled-standby-wins.md), and since reproduced. It loses no data.

**Cause.** A disk that stalls within about 5 s before its node wins, or during its promotion, is noticed too late.
The former primary has restarted, so only the winner's vote can show that no commit is lost, and only its disk may have the last.

**Wrong guess.** The README advised stopping that node. With it stopped, there was still no primary.

**Fix.** A winner whose promotion hangs gives up once a majority of the others has shown that its disks work. They need not be trusted for that, since none can have caught up with it.
Its agent then votes without the server, with the position at which that was settled. The ballot counts as a restarted node's, but only for a winner whose log reaches that far. An earlier release reads it as absent.

**Turned down.** A trial write before each vote would slow every failover, and still miss a stall during the promotion.

**Left.** The cluster still waits if only that disk has the last commit, or if the agent's own directory is on it.

**Tests.** `TestAStalledWinnerOfThreeVotesForALogThatHasAllOfItsOwn` and `TestPromisesHoldWhenTablesStall` in `internal/cluster`.
