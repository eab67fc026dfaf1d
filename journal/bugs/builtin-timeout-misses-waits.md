# statement_timeout missed some work of the built-in database

Status: fixed
Cases: `builtin_timeout_misses_table_lock`

**Found by** the tester of the built-in database, a model. A write waited 6 s for a table's lock under a timeout of 500 ms. A pathological `LIKE` and a very long numeric ignored it too.

**Cause.** The timer began only after compiling, which is where a write takes that lock. The other two are single calls into libraries.

**Fix.** Compiling has a timer too, so a statement can take the timeout once for each step. A costly `LIKE` reads its text through a reader that checks for interrupts, which is slower. A numeric that is too long is refused unread.

**Test.** `TestATimeoutEndsAnyPartOfAStatement` in `internal/minidb`.
