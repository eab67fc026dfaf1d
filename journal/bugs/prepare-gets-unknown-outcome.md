# An interrupted PREPARE got 08007

Status: fixed
Cases: `prepare_gets_unknown_outcome`

**Found by** the tester who checked a record of requests, a model.

**Cause.** Its replay took the effects of its body for its own, and so for a write that had run with no marker.

**Fix.** That check passes over PREPARE. It costs nothing.

**Test.** `TestAnInterruptedPrepareIsCarriedOver` in `internal/relay`.
