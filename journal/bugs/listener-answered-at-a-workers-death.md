# A listener's request succeeded across its worker's death

Status: fixed
Cases: `listeners_read_outlives_worker_without_news`

**Found by** a tester, a model. A listener's `COMMIT` of a block that had only read was acknowledged without an earlier notification. So were a `ROLLBACK`, a read and an empty query.

**Cause.** Whether success would mislead was judged by the cause in the session's doom. A checkpoint gives every doom the same cause, and a later doom replaces an earlier one.
A new worker also took any inherited commit for a write, and a Query whose text it had not kept for one that had failed.

**Fix.** The session notes the loss itself, apart from its doom. After a worker's death any session with lost state counts so, and the checkpoint says whether a commit has only read.

**Test.** The case, and `TestAListenersRequestDoesNotSucceedAcrossAWorkersDeath`, which found the last of those causes.
