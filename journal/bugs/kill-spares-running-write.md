# KILL let a running write commit

Status: fixed
Cases: `kill_spares_running_write`

**Found by** the tester of the operator's tools, a model. An autocommit INSERT ran on for 9 s, and committed.

**Cause.** Its commit travels with it, so it counted as a commit under way.

**Fix.** KILL does what `pg_terminate_backend` does: the backend is ended where that is safe, and the commit is judged. A write that commits just then can get 08007.

**Test.** `TestKillStopsAWriteThatIsRunning` in `internal/relay`.
