# DROP INDEX removes a named UNIQUE constraint that commit 3599dc4 stored

Status: open
Cases: `old_builtin_constraint_dropped`

**Found by** the developers: it is what [the fix for that release's tables](builtin-old-tables.md) left. It concerns only the built-in database.

**Cause.** That release stored `CONSTRAINT name UNIQUE` and `CREATE UNIQUE INDEX name` as the same bytes, and its log has no statements.

**No fix is possible.** A migration has nothing to tell them apart by. To take both for constraints would make every such index permanent, since the built-in database has no `DROP CONSTRAINT`.

**Test.** An expected failure in `test/known`, on files that the release wrote.
