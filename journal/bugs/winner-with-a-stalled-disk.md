# Of three nodes, a winner whose disk has just stalled holds the cluster up

Status: open
Cases: `winner_with_stalled_disk`

**Found by** the developers, by reading [the fix for stalled standbys](stalled-standby-wins.md), and since reproduced. It loses no data.

**Cause.** A disk that stalls within about 5 s before its node wins, or during its promotion, is noticed too late.
The former primary has restarted, so only the winner's vote can show that no commit is lost, and only its disk may have the last.

**Wrong guess.** The README advised stopping that node. With it stopped, there was still no primary.

**Not tried.** No fix was built. A trial write before each vote would slow every failover, and still miss a stall during the promotion.
The winner's agent could vote without its server, for any log that reaches where its own was settled. That needs a ballot that names a position, an agent whose own files are on another disk, and all nodes on a release that knows such ballots.

**Test.** The case is an expected failure.
