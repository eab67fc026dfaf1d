# A session with no state on its server was ended under load

Status: fixed
Cases: `outage_after_ddl_ends_session`

**Found by** [the checker](../checker.md#after-the-last-fixes), three times, beside schema changes and faults. A plain insert got FATAL 08006, for "whatever a definition that had just changed has left" in its session. No write was lost or doubled. The tester of load, a model, later staged it.

**Cause.** [An earlier fix](session-ended-for-a-slow-analysis.md) waits for the full analysis of the changed statement, but did so only for a commit that was proven, and only while the request had time left. For an outcome that stayed unknown there was only the event loop's quick analysis. That gives up at a text of over 1 KiB, at a function's body and under load, and giving up counted as lost state.

**Fix.** The session waits for the analysis whenever its transaction may have committed. If the verdict has used up its time, it gets 250 ms more, which is within the margin of the 10 s.

**Left.** The session is still ended if the analysis takes longer than that, or if its commit is proven and no primary then looks at the catalog within the 10 s. Its state is not known in either case.

**Test.** `TestASessionOutlivesAnUnknownOutcomeWhoseProcedureHasChanged` in `test/protocol`.
