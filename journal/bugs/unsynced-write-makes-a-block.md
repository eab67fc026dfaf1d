# Before PostgreSQL 18, a Query behind a write with no Sync ran in a block

Status: fixed
Cases: none

**Found by** a tester, a model. A `CALL` that commits got 2D000, and `LOCK` and `DECLARE` were accepted.

**Cause.** The proxy opened a block of its own, so that the write's commit could have a marker.

**Fix.** It opens none for a statement that may commit by itself, or that is sure to fail outside a block.

**Left.** `SET LOCAL` and the like succeed outside a block, so they still get one, and give no warning.

**Cost.** If such a `CALL` is interrupted it gets 08007, like any other.

**Test.** `test/protocol/testdata/no-sync.txt`, also with the connection cut at every message.
