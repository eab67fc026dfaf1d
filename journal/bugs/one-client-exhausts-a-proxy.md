# One client could exhaust, stall or end a proxy

Status: fixed
Cases: `undo_log_memory`, `many_portals`, K21, D38

**Found by** a review of commit 3599dc4. Ten values of 50 MB took 1.4 GB, and 60,000 portals kept another client waiting for 10.9 s.

**Cause.** Memory had a limit for some kinds of thing and none overall, and a session had the loop for as long as it needed. A panic ended the process, and a blocked log stopped it.

**Fix.** A proxy has [one bound on its memory](../memory-bound.md), a session gets 2 ms at a time, a panic ends only its session, and a goroutine writes the log. Past the bound the heaviest session gets 54000.

**Test.** `TestAProxyKeepsWithinItsBoundOnMemory` in `test/limits`, `TestAPanicEndsOnlyItsSession` and `TestTheHeaviestSessionGoesFirstWhenMemoryRunsOut` in `internal/relay`, and `TestABlockedLogStopsNobody`.
