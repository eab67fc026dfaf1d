# A replay wrote to another table than its first run

Status: fixed
Cases: `replay_writes_other_table`, `held_cursor_sees_new_partition`, `replay_fills_table_from_later_data`, `replay_drops_other_table`, `other_tenants_ddl_bars_replay`, `replay_misreads_search_path`

**Found by** the tester of commits, a model. A block had been answered for a write. Another client swapped two schemas, or made a table of that name earlier in the path. After a failover the write committed in the other table.
A cursor `WITH HOLD` likewise gave the rows of a partition that had been attached since.

**Cause.** The block's locks keep a table as it is, but not its name's meaning or its children. The proxy looked for changed definitions only if the statement ran a user's code.
And `CREATE TABLE AS EXECUTE` was judged by its query, which is a read.

**Fix.** A block that holds locks is not replayed if the name of a table that it writes now finds another, in a schema that the statement's text or the search path reaches.
For a cursor, and a statement that runs code, any change under one of its names bars it. DDL goes by every word of its text, and by whether any table has changed schemas.
That is asked again after the replay's statements have run, by when the new primary has looked at those names. It covers the statement behind an `EXECUTE`. `CREATE TABLE AS EXECUTE` is never replayed.

**Wrong guess.** The first form barred any change under a name. A second tester showed that a new tenant then failed every other tenant's blocks, and that most DDL looks no name up, so that a replayed `DROP TABLE` still hit the other table.
A third found that the second form missed a schema after a line break in the path, and a path that the same Query had set.

The next form took every schema to be on the path of a session that has none of its own, so a new tenant still gave its blocks a needless 40001. The replay now asks its backend for the path, when a change makes that matter.
At first it asked only a backend that had reported an open block, so a transaction that had been answered by a Flush, with no Sync, still got that 40001. An Execute with no Sync now counts too.

**Cost.** A block that changes its search path or role is barred by a new namesake in any schema. So is one whose backend cannot be asked, because the request of its first write has failed beneath a savepoint.

**Missed at first.** [Changes that the catalog did not show](replay-follows-a-new-grant.md).

**Test.** `TestAWriteIsNotReplayedAcrossAChangeOfTheSchema` and `TestAHeldCursorIsReplayedUnlessItsTablesHaveChanged` in `test/commit`.

The rule by names has since given way to [one for any change](../replay-basis.md).
