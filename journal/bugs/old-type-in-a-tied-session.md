# A session that could not move kept a column's old type

Status: fixed
Cases: `migration_never_commits`, `set_clause_fails_block`, `pinned_session_runs_no_code`, `advisory_lock_costs_a_login`

**Found by** the developers' reading. Another session had called a function with a `%TYPE` variable. After `ALTER COLUMN TYPE`, a pinned session or an open transaction on that backend still rounded by the old type.

**Cause.** The proxy knew only that the table had changed. To stop a tied session for any change would have failed it at each `ADD COLUMN`, so it let all through.

**Fix.** The catalog has a hash of each column's name and type, and a backend notes the columns that `%TYPE` names. If one of those changes, a transaction that can move starts over elsewhere, and one that cannot gets 40001.

**The same coarseness gave needless errors,** which the tester of commits, a model, found. A migration that had taken a lock got 40001 at every run if it retyped any column of such a table, or said `CREATE TABLE IF NOT EXISTS`. Now only the named column counts. After a refusal, the next transaction that begins alike gets a backend that has compiled nothing, whatever its session. A function's `SET plpgsql.variable_conflict` no longer counts as a change of the session's. A transaction that begins by pinning its session gets a backend that has compiled nothing of others', so that it can still change such a setting. That is only a wish: the tester of the sessions, a model, found a login for each advisory lock, and 53300 for a role that could no longer log in.

**Cost.** Eight bytes for each column in the catalog that proxies are sent. Up to four logins a second, for each proxy and database, for sessions that a lock or a cursor pins, and one for each session's first lock where such types are in use, since a job queue would otherwise take every turn from a migration (`migration_beside_job_locks`). One that could not be given such a backend gets 40001 from those functions until it connects again.

**A call that had waited for the change's lock** still stored 1 for 1.25 (`old_type_behind_a_lock`). It was found by reading, and then reproduced. The types were compared only before a statement was sent.
They are now compared again when its check shows a change. So a transaction that runs another's compiled `%TYPE` has its check ahead of its commit, which can cost a round trip, and then runs again or gets 40001.

**Not covered.** The old type can still be had by a first call after `CREATE TABLE IF NOT EXISTS` has made a namesake in the same transaction.

**Test.** `TestASessionThatCannotMoveIsNotGivenAnOldType`, `TestASessionThatFollowsAnotherOnItsBackend`, and the scripts "function's type, and ..." of `TestASessionHasWhatItWouldHaveOnAConnectionOfItsOwn`, in `test/protocol`.
