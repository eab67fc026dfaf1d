# `holdfast commits` calls signed lines forged

Status: fixed

**Found by** the tester of the operator's tools, a model. For a live proxy that had been upgraded from e453cbd, the newest signed commits were listed as unsigned or forged. It came with [the signatures](forged-line-of-commits.md).

**Cause.** The unsigned lines were whatever a second reading of the log had more than the first, and that began at a later end.

**Fix.** Both readings begin at the same end, and a line is unsigned only if its own token is. The second alone could also get further back within its time.

**Cost.** None.

**Test.** None now: [the second reading is gone](../incomplete-commits.md).
