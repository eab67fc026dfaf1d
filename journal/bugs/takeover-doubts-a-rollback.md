# A takeover told a rollback or a read that it may have committed

Status: fixed
Cases: none

**Found by** a tester, a model, with the checker of clients' records: 51 requests in four takeovers got FATAL 08007 in place of 57P01.

**Cause.** `leaveCluster` asked whether the end of a transaction had been sent. That is the right question for whether to wait for an answer, but a read sends its end too.

**Fix.** It asks `Commit.MayStand`: a marker has been sent, or something ran that a rollback does not undo. A part of the request that has committed counts, and so does a read whose function may have been made to write.

**Left.** The `COMMIT` of a block that has only read has a marker too, so it still gets 08007.

**Test.** `TestWhatCannotHaveCommittedEndsWithItsClusterInNoDoubt` in the relay.
