# A replay wrote to another table than its first run

Status: fixed
Cases: `replay_writes_other_table`, `held_cursor_sees_new_partition`, `replay_fills_table_from_later_data`

**Found by** the tester of commits, a model. A block had been answered for a write. Another client swapped two schemas, or made a table of that name earlier in the path. After a failover the write committed in the other table.
A cursor `WITH HOLD` likewise gave the rows of a partition that had been attached since.

**Cause.** The block's locks keep a table as it is, but not its name's meaning or its children. The proxy looked for changed definitions only if the statement ran a user's code.
And `CREATE TABLE AS EXECUTE` was judged by its query, which is a read.

**Fix.** No statement but a proven read is replayed, in a block that holds locks, if a name that it rests on has changed. That is asked again after the replay's statements have run, by when the new primary has looked at those names. It covers the statement behind an `EXECUTE`.
`CREATE TABLE AS EXECUTE` is never replayed.

**Cost.** A block gets 40001 if a failover follows DDL on any object that shares a name with one of its own.

**Test.** `TestAWriteIsNotReplayedIntoAnotherTable` and `TestAHeldCursorIsReplayedUnlessItsTablesHaveChanged` in `test/commit`.
