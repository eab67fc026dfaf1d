# A write in dynamic SQL was taken for a read

Status: fixed
Cases: `optional_word_write_runs_twice`, `dynamic_sql_variable_misread`, `optional_word_leaks_role`

**Found by** the tester of SQL, a model. The write ran twice across a failover, or ran on a standby and was swallowed by a handler.

**Cause.** Dynamic SQL whose text seemed constant was trusted. But the values that were followed left out NULL, a loop's later assignments, and a parameter that a declaration hides.

**Fix.** Dynamic SQL is never a proven read. Its texts only forecast what it does to its session, and a CASE's NULL is now among them. If the forecast is wrong, the session can lose a setting, but the scrub keeps it from others.

**Cost.** Such functions, `crosstab` and `query_to_xml` run on the primary.

**Test.** `TestStatements` in `internal/effects`, and the script "optional local" of `TestASessionHasWhatItWouldHaveOnAConnectionOfItsOwn` in `test/protocol`.
