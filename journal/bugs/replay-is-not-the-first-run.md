# A replay committed although it was not the transaction that the client saw

Status: fixed
Cases: `lock_lost_in_replay`, `replay_hits_other_rows`, `setval_replayed`, `isolation_raised_by_reload`, K8

**Found by** an earlier review of replays. Each gave the same replies and did something else.

**Cause.** Only the replies were compared. They do not show a lost lock, which rows a count stands for, a `setval`, or a level that a reload has raised.

**Fix.** A replay must have [kept its locks](../replay-order.md) and [its footing](../write-footing.md), and those files have the costs. One that set a sequence is refused, and the server is asked for the level.

**Test.** `TestOpenTransactionIsReplayedOrRefused` and `TestALevelRaisedByAReloadIsNotReplayed` in `test/commit`.
