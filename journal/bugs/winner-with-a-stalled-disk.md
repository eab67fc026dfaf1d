# Of three nodes, a winner whose disk has just stalled holds the cluster up

Status: open
Cases: `winner_with_stalled_disk`

**Found by** the developers, by reading [the fix for stalled standbys](stalled-standby-wins.md), and since reproduced. It loses no data.

**Cause.** A disk that stalls within about 5 s before its node wins, or during its promotion, is noticed too late.
The former primary has restarted, so only the winner's vote can show that no commit is lost, and only its disk may have the last.

**Wrong guess.** The README advised stopping that node. With it stopped, there was still no primary.

**Not tried.** No fix was tried. The case is an expected failure.
