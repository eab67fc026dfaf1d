# A block takes its snapshot at another statement than it does directly

Status: open
Cases: `snapshot_taken_at_another_statement`

**Found by** the tester of clients, a model. A repeatable-read block begins with `CHECKPOINT`, or a held cursor's binary `FETCH` or `CLOSE`. Its snapshot is earlier or later than on a direct connection.

**Cause**, by reading: the proxy sends a query of its own with CHECKPOINT, and for the FETCH (writtenOut, internal/relay/cursors.go). cursorCommand answers CLOSE without takeSnapshot.

**Fix.** No query of the proxy's goes with `CHECKPOINT`, and `CLOSE` takes the snapshot.

**Left.** The `FETCH`: only a query can write the kept rows out again, and any query takes the snapshot. To run it on a second backend has not been tried.

**Test.** "the snapshot of a block that begins with CHECKPOINT or CLOSE" of `TestStateIsReadBackOrItsUseFails`. The case is an expected failure.

**Reviewed** by a reviewer of the tests, a model. The second backend is the fix left to try.
