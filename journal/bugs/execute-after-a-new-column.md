# EXECUTE takes the columns that a table has when a backend first sees the statement

Status: open
Cases: `execute_after_new_column`

**Found by** the tester of clients, a model. After `PREPARE p AS SELECT * FROM t` and a new column, `EXECUTE p` gave rows where PostgreSQL gives 0A000. Once the column was dropped, it gave 0A000.

**Cause.** `mirror` runs the `PREPARE` again on a backend that lacks it, and the server fixes the columns of that moment. The rows are those of the table as it is, and come with their description.

**Why it stays.** A statement from a Parse is described again and compared, in `present`. Here that takes a wait in the middle of a Query, and code that names a statement would need it too. The gain is one error in place of another, so no fix was built.

**Test.** An expected failure in `test/known`.
