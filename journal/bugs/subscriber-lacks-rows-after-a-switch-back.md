# A subscriber lacked rows after a crash and a switchover back

Status: open
Cases: `TestTransactionsArriveWholeThroughFailovers`

**Found by** [run 10 of CI](../ci-runs.md), with the cores 60% idle. The test gave up waiting until the subscription had a new event: "it lacks 2". It had logged no finished fault, so this was after its first: a crash, a rewind and a switchover back.
The same code had passed in run 9.

**Cause.** Unknown.
