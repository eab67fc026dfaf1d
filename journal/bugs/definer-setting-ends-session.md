# A function that set and reset a superuser's setting ended its caller's session

Status: fixed
Cases: `definer_setting_ends_session`

**Found by** the tester of SQL, a model. After a `SECURITY DEFINER` function with `SET session_replication_role` and `RESET`, the next statement got FATAL 08006.

**Cause.** The value was read back and kept, though it was the default. The next backend refused it from the login user.

**Fix.** Where code may have changed a setting that can take a right, the proxy also reads its source. It keeps none that is at its default. If the value was left changed, and the user could not set it, the session keeps its backend.

**A bug of that fix.** The tester of sessions, a model, put the value back with `SET ... = origin` (`definer_restores_by_value`). That pinned the callers, and ended those past the cap. A value that equals the default now counts as none.

**Cost.** Such a call reads `pg_settings` up to twice for each of those settings. A session that leaves one changed is pinned, and gets 08006 as before if no more may be.

**Test.** `TestADefinerMayChangeASuperusersSetting` in `test/protocol`.
