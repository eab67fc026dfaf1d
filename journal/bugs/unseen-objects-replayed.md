# Work on a foreign or unlogged table that the analysis did not see was replayed

Status: fixed
Cases: `new_foreign_table_replayed`, `foreign_table_in_function_replayed`, `unlogged_in_spliced_clause`, `unlogged_after_ddl_replayed`

**Found by** the tester of SQL, a model. Another server got a row twice, and a DELETE was replayed against an emptied list of rows to keep.

**Cause.** Dynamic SQL, a relation that the catalog lacked and whatever followed DDL all counted as plain writes.

**Fix.** They count as using every unlogged table, foreign table and function with outside effects that the database has. DDL that makes a foreign table acts outside its transaction.

**Cost.** In a database that has any such object, those transactions get 40001 or 08007 at a failover.

**Test.** `TestWhatIsUnseenIsReplayedOnlyIfNothingInReachBarsIt` in `test/protocol`.
