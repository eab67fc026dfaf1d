# The built-in database logged a record that no server could replay

Status: fixed
Cases: `builtin_drop_poisons_log`

**Found by** the tester of the built-in database, a model. A commit beside a `DROP TABLE` killed both standbys, and every node panicked at each start.

**Cause.** A transaction that had rolled back to a savepoint no longer held its sequence's lock, and still logged the counter. It asked the visible catalog whether the sequence existed, which missed a drop that waited for its quorum.

**Fix.** The commit asks the catalog as logged. Replay passes over a counter without a sequence, so logs that have such a record open. It costs nothing.

**Test.** `TestACommitBesideAWaitingDropLeavesALogThatReplays` in `internal/minidb`.
