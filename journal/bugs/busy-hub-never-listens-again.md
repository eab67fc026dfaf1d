# A hub that was busy at a crash never listened again

Status: fixed

**How it showed.** Under the `app` mix, other work waited 1.2 s after a failover with no replay left. A listener's session ended 11 s later with 08006.

**Cause.** The hub waited for its old session to close. One whose request was under way is only doomed, and ends at its next message, which never came.

**Fix.** The hub closes that session itself.

**Test.** The listener that waits for its notifications, in `test/faults/holdings_test.go`.
