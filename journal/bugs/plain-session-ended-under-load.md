# A session with no state on its server is ended under load

Status: open
Cases: none

**Found by** [the checker](../checker.md#after-the-last-fixes), three times, beside schema changes and faults. A plain insert got FATAL 08006, for "whatever a definition that had just changed has left" in its session. No write was lost or doubled.

**Tried.** Two attempts to stage it passed. One cause in `judgedAfterLoss` was staged and fixed, and it showed once more after that.

**Test.** None.
