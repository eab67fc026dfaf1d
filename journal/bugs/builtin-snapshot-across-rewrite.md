# Repeatable read on the built-in database lost its snapshot when a table was copied

Status: fixed
Cases: `builtin_index_breaks_snapshot`, `builtin_copy_hides_own_rows`

**Found by** the tester of the built-in database, a model. After its own `CREATE INDEX` a transaction overwrote a newer commit without an error. After another's, it could not see what it had copied in.

**Cause.** A schema change copies the newest rows as the transaction's own, which puts them in its snapshot. `COPY` wrote to the newest copy of a table without checking that the snapshot had that one.

**Fix.** Both give 40001. PostgreSQL allows them, so a repeatable-read migration of a busy table must be tried again here.

**Test.** `TestRepeatableReadDoesNotTakeInRowsFromAfterItsSnapshot` and `TestRepeatableReadDoesNotCopyIntoATableThatItCannotSee` in `internal/minidb`.
