# One long request stalled a proxy

Status: fixed
Cases: `nested_currval_stall`, `many_local_settings_stall`

**Found by** a tester, a model. Ten thousand nested calls of `currval`, or 60,000 `SET LOCAL`s in one Query, kept every other client waiting for 7 s.

**Cause.** Both took quadratic time on the event loop. The rewriter scanned to the end of each call whose arguments did not fit, and then went inside it.
A transaction searched all of its changes, and all the names that it had made, for each new one.

**Fix.** Such a call counts towards the bound on nesting, as a rewritten one does. Past 64 changes, a transaction keeps an index of them by name.

**Wrong guess.** The index alone left a stall of up to 5 s. The rest was in the list of names that were made.

**Cost.** A `currval` within four calls of a user's overloads is not rewritten.

**Tests.** `TestNestedCallsAreNotScannedOverAndOver` in `internal/effects`, and `TestManyChangesAreNotSearchedOverAndOver` in `internal/session`.
