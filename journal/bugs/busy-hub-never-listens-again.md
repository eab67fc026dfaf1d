# A hub that was busy at a crash never listened again

Status: fixed

**How it showed.** Under the `app` mix, other work waited 1.2 s after a failover with no replay left. A listener's session ended 11 s later with 08006.

**Cause.** The hub waited for its old session to close. But one that had begun to listen again on the dying primary is replayed, and stays open.

**A wrong guess.** We first blamed the round trip that ends a listener's request. Its test passed without the fix.

**Fix.** The hub closes that session itself.

**Test.** The listener whose hub is listening again, in `test/faults/holdings_test.go`.
