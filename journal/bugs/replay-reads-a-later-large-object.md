# A replay read a large object's later content

Status: fixed
Cases: `replay_reads_later_default`

**Found by** the tester of commits, a model. A cursor `WITH HOLD` over `lo_get` gave, after a failover, what another client had written since its `DECLARE`. Reading the code showed the same for a descriptor from `lo_open`, which reads under the snapshot of that call.

**Cause.** Such a cursor's replay goes by the tables that it has locked after `DECLARE`, and `lo_get` takes its lock only at the `FETCH`. `lo_open` counted as a write that rests on nothing.

**Fix.** `lo_get` and `loread` count as code, which may lock a table at any time. `lo_open` rests on other rows, in a statement and as a `FunctionCall`.

**Cost.** A block with such a cursor, or that has opened a large object, is replayed only if nothing has been committed since. The commit of such a cursor makes the fleet hold its replies for a moment, like that of one that runs a user's function.

**Test.** `TestALargeObjectIsNotReplayedWithLaterData` in `test/commit`.
