# DROP INDEX removes a named UNIQUE constraint that commit 3599dc4 stored

Status: fixed
Cases: `old_builtin_constraint_dropped`

**Found by** the developers: it is what [the fix for that release's tables](builtin-old-tables.md) left. It concerns only the built-in database.

**Cause.** That release stored `CONSTRAINT name UNIQUE` and `CREATE UNIQUE INDEX name` as the same bytes, and its log has no statements.

**The first verdict was wrong.** It said that no fix was possible: nothing tells the two apart, and to take both for constraints would make such an index permanent. The second half was only for want of `DROP CONSTRAINT`.

**Fix.** `store/upgrade.go` takes every old unique index for a constraint, unless it has the name that `CREATE INDEX` generates. A wrong guess now gives 2BP01 and loses nothing, and `ALTER TABLE ... DROP CONSTRAINT` removes the index.
Once constraints can be dropped their names matter, so checks are named as by PostgreSQL, and a name cannot be used twice in a table.

**What is left.** A definition that commit 72a1acf has written again, in a checkpoint or by DDL, says "index" in so many words, like any that it made itself.

**Tests.** `TestAnEarlierReleasesConstraintsOutlastDropIndex`, on files that the release wrote. `subset_test.go` compares `DROP CONSTRAINT` with PostgreSQL.
