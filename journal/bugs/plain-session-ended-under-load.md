# A session with no state on its server was ended under load

Status: fixed
Cases: `outage_after_ddl_ends_session`

**Found by** [the checker](../checker.md#after-the-last-fixes), three times, beside schema changes and faults. A plain insert got FATAL 08006, for "whatever a definition that had just changed has left" in its session. No write was lost or doubled. The tester of load, a model, later staged it.

**Cause.** A transaction that may have committed, and has lost its backend, must be judged again. Whenever that could not be done within the request's time, it counted as lost state. There were two ways:

- The commit was proven, but no primary looked at the catalog within the 10 s. That takes no schema change at all. A starved cluster ended 16 writers at once so.
- The outcome stayed unknown. [An earlier fix](session-ended-for-a-slow-analysis.md) waits for the full analysis only after a proven commit, and the quick one gives up at a text of over 1 KiB, at a function's body and under load.

**Fix.** The client is answered, and the session keeps the texts. Its next statement waits for the look and the analysis, and the session ends only if a new definition may have left state.

**Wrong guess.** The first form waited for the analysis 250 ms past the deadline. That mended only the second way.

**Cost.** Until that statement, the session cannot move in an upgrade of its proxy.

**Test.** `TestASessionOutlivesAnUnknownOutcomeWhoseProcedureHasChanged` and `TestASessionIsJudgedAtItsNextStatementIfItCannotBeInTime` in `test/protocol`.
