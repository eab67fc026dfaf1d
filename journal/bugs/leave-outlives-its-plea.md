# A node whose rebuild was cut short never got leave again

Status: fixed
Cases: `leave_outlives_its_plea`

**Found by** the second tester of the cluster side, a model. A standby that had been promoted by hand was restarted as its rebuild began, and stayed out for good. It came with [the gate](../data-gate.md), and no release had it.

**Cause.** The primary forgot a leave only on a report that was not empty. Such a node always reports empty, so its new plea was answered with the old leave.

**Fix.** Any other plea ends the leave. It costs nothing.

**Test.** `TestALeaveDoesNotOutliveItsPlea` in `internal/cluster`.
