# currval and lastval gave an older value

Status: fixed
Cases: `currval_older_after_local_role`, `currval_older_after_timeout`, `currval_after_own_ddl`, `lastval_is_older`, `lastval_gives_older_value`, `lastval_after_table_of_same_name`, `commit_waits_for_sequence_lock`

**Found by** the testers of SQL, commits and clients, all models. Child rows were committed under the wrong parent.

**Cause.** Nearly any error in reading a value back was taken to mean that the sequence had not been used. One failed read skipped that of lastval. And a draw that the old catalog did not show was not looked for.

**Fix.** Each read has its own Sync, and waits at most 50 ms for a lock. An older value stands only if the server says that it has none, and for lastval not after a setval or DDL. A lost value is still given by the backend that drew it. After DDL, dynamic SQL and beside temporary tables, all of the session's values are read again.

**Cost.** One more Sync for each insert, and some 55000 errors in the server's log.

**Test.** The scripts "currval without the right" and "draws ..." of `TestASessionHasWhatItWouldHaveOnAConnectionOfItsOwn` in `test/protocol`.
