# A commit in an unforeseen state would have been replayed

Status: fixed
Cases: D11

**Found by** a review of the design, by reading. No trigger was known.

**Cause.** The decision after a lost backend ended in a replay for any state that it did not name.

**Fix.** A commit has [one phase](../commit-phases.md). It is replayed only if it is known to have left nothing, and any other state gives 08007. It costs nothing.

**Test.** `TestNoOrderOfEventsGivesAnAnswerWithoutItsProof` and `TestNothingLeadsOutOfUnknown` in `internal/replay`.
