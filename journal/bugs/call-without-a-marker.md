# A call that had written for a moment was run again

Status: fixed
Cases: `function_redefined_twice`

**Found by** the developers, by reading, and since reproduced. A direct connection made a function write, and changed it back, under a running call. The reply was lost, and the call ran again although it had committed.

**Cause.** It was sent as a read, with no marker, and no look at the catalog before or after finds the definition that it ran.

**Fix.** On the primary, whatever runs a user's function has a marker, which is written only if the transaction has an xid. A standby refuses a write by itself.

**Cost.** Such a read is not stacked there. If it is repeatable read and loses its backend, it gets 40001 and is not run again.

**Test.** `TestACallWhoseFunctionWroteForAMomentIsNotRunAgain` in `test/protocol`.
