# A delayed standby that did not start was rebuilt

Status: fixed
Cases: none

**Found by** a model, by reading. The simulation showed it.

**Cause.** Only a running server could say that it is delayed, so `awaitsLeave` took a stopped one for any other. The rebuild gave up the past that it was kept for.

**Fix.** A failed start reads the delay from the settings files. A node that has one and no vote asks for no leave, and `holdfast status` says how to go on.

**Cost.** Such a node waits for the operator.

**Tests.** `TestADelayedStandbyThatDoesNotStartKeepsItsDataUntilTheDelayEnds` and `TestAFailedStartSaysWhetherTheStandbyIsDelayed`.
