# A session was ended because its statement could not be analysed at once

Status: fixed
Cases: none

**Found by** the tester of load, a model. Under failovers, two sessions with no state got FATAL 08006 for "whatever a definition that had just changed has left in it".

**Cause.** A transaction that commits and loses its backend is judged again by the catalog as it is then. That used only the analysis that the event loop may do, which gives up at a function's body or when it has parsed a lot. Giving up counted as the worst. This was found by reading and then staged; the tester's two were not traced.

**Fix.** The session waits for the full analysis, within the time that it has.

**Test.** `TestASessionOutlivesALostCommitWhoseFunctionHasChanged` in `test/protocol`.
