# A request that had committed in part was told to try again

Status: fixed
Cases: `refusal_after_earlier_commit`

**Found by** the tester of commits, a model. It got 53300 after its first transaction had committed.

**Cause.** Only the errors of recovery looked at that, and not the refusals.

**Fix.** Every error of the proxy's passes `forRequest`, which makes it 08007 and names the cause in the detail. A FATAL 08006 gets that 08007 ahead of it. Errors that the server would give are as they are directly.

**Test.** `TestARefusalTellsOfAnEarlierCommit` in `internal/relay`.
