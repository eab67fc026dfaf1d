# A serial column of the built-in database replaced a committed table

Status: fixed
Cases: `builtin_serial_replaces_table`

**Found by** the tester of the built-in database, a model. Of two concurrent `CREATE TABLE`s, the second put its sequence in place of a relation that the first had committed.

**Cause.** The name was chosen before it was locked. The names of constraints' indexes were never locked.

**Fix.** A free name is locked, and looked at again, whenever it is tried. The store also gives 40001 if a name that it binds does not mean what the caller saw. It costs nothing.

**Test.** `TestANewNameIsChosenUnderItsLock` in `internal/minidb`.
