# A set_config whose third argument was NULL was taken for local

Status: fixed

**Found by** a tester, a model. After `set_config('work_mem', '9MB', (select true where false))` the session lost the value, and the backend's next session had it.
A PL/pgSQL variable that is assigned `true` later, or in another branch, lost it too. A plain or bound NULL was right.

**Cause.** The analysis lists the values that an expression may have, and that list leaves NULL out. PostgreSQL takes NULL for false there.

**Fix.** An argument is certainly true only if it also cannot be NULL: a constant, or a parameter that was given one. For any other, the setting is read back.

**Test.** The transcript `a-null-is-not-local`.
