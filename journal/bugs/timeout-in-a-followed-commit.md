# A commit that timed out got 40001

Status: fixed
Cases: `timeout_in_a_followed_commit`

**Found by** a tester, a model, with a `statement_timeout` of 1 ms and more writers than backends.

**Cause.** The timeout failed the marker, so the server skipped the `COMMIT` and the session behind it met an open block. The backend was given up, and the 57014 with it.

**Fix.** A transaction that has failed, and was to be rolled back, keeps its error when its backend is lost. That alone passes the case. But it costs a backend each time, and the follower a second run, which it may not be allowed.
So nothing follows a commit whose session has a timeout of under a second, or has changed it in that transaction. A longer timeout, as most applications have, changes nothing.

**Test.** The case, and `TestNoWriteFollowsACommitThatMayTimeOut`.
