# A fast stop of the primary gave idle open writes 40001

Status: fixed
Cases: none

**Found by** the second tester of the proxy, a model. Commit 3599dc4 replayed them.

**Cause.** A stop aborts every open transaction, and any later commit counts as a use of their locks. A session of the agent's commits then, to drop its temporary function.
That was excused by the catalogs that it touches, but the list lacked `pg_shdepend`. The test's role was the first superuser, which has no rows there.

**Wrong guesses.** It was first seen beside a running insert, and put down to that. It showed with none too. With the fix, 10 stops in 10 kept all of four idle writes, 9 of them beside an insert.

**Not covered.** A client's commit that does land between an abort and the server's end still costs that transaction its replay, as it must.

**Test.** `TestASessionsTidyingUpIsNoUseOfALock` in `internal/control`.
