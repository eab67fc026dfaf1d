# A rollback closed a kept cursor

Status: partly fixed
Cases: `used_cursor_lost_at_a_rollback`; fixed: `kept_cursor_lost_at_a_rollback`

**Found by** the tester of the core, a model. A block wrote, read `pg_cursors` and rolled back. A cursor `WITH HOLD` of an earlier transaction then got 34000. So it did if an error had skipped that read. e453cbd has it too.

**Cause.** The proxy declares its cursors on the backend for such a statement, and dropped its copies at once. A rollback closes what its transaction has declared.

**Fix** (`takeCursorsBack`). The copies are kept until something may have moved or closed a cursor on the backend, and come back with a rollback.

**Left.** After a `FETCH` or code in that transaction, the cursor is still lost, and its next use gets 34000. No rollback moves a cursor back, and a failed transaction cannot be asked where code has left one. A copy at the old position would repeat rows with no error.
To declare the cursors ahead of every transaction would pin each session that has one.

**Tests.** Both cases, and "a kept cursor that is listed and then rolled back" of `TestStateIsReadBackOrItsUseFails`.
