# A cursor WITH HOLD went on under a new snapshot

Status: fixed
Cases: none

**Found by** the developers, as the part of [an earlier fix](replay-rests-on-more.md) that was left out. After a failover in its open block, the cursor gave rows that were committed after its `DECLARE`.

**Cause.** It was exempt from [the footing](../write-footing.md). PDO makes every scrollable result such a cursor, and on a busy cluster each would have got 40001.

**Fix.** It now rests on other rows like any cursor, but only on those of its own tables. Ahead of the `DECLARE` the proxy reads the end of the log and then the relations that others have locked for writing.
Behind it, it reads which tables the block has locked for reading. The replay is allowed if none of those had a writer then, and the surviving log has no change to one since. Failing that, nothing may have been committed at all.

**Cost.** A block's first such cursor takes an xid, a snapshot and two readings of `pg_locks`, all in the packets that it sends anyway. A change that was never committed counts too.
A cursor that runs a user's function or reads a catalog gets 40001 at a failover on a busy cluster.

**Test.** `TestAHeldCursorIsReplayedUnlessItsTablesHaveChanged` in `test/commit`.
