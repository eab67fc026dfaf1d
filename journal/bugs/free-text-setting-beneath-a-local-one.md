# Free text's change of a setting was lost after SET LOCAL

Status: fixed
Cases: `trigger_state_lost_with_a_commits_reply`

**Found by** the tester of clients, a model. A block ran `SET LOCAL search_path`, and free text set it for the session. After a failover in the commit, the next write went to the former tenant. With no fault, free text's reset of such a setting was lost.

**Cause.** `gotUnnamed` skipped each name that had a local value, and noted no doubt. Also, the question before the commit went in the commit's packet, so its answer could be lost with the commit's.

**Fix.** The epilogue no longer skips them. The commit waits for that answer. If the epilogue's is then lost, the session ends with 08006 when a setting had changed, or when the transaction has itself set one and run code that could change any.

**Option that lost.** It was only argued. To compare the value before and after the text misses text that gives the session the local value. No SQL shows the value beneath a local one.

**Cost.** One more round trip in such a commit. A transaction with both `SET LOCAL` and free text, whose commit's reply is lost, is acknowledged but its session ends.

**Triggers that the block has made.** The same doubt holds for a setting if any stored code, or the block's own definitions, spell a change of it. Other migrations with `SET LOCAL` outlive a failover. A block that makes a deferrable trigger and then writes is always doubted, since that runs after the last question.

**Test.** The case, `TestFreeTextLosesNothingUntoldWithItsBackend`, and "free text that resets what has a local value" of `TestStateIsReadBackOrItsUseFails`.
