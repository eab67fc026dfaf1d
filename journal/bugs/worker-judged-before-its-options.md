# A subscription's worker was ended at each start

Status: fixed
Cases: `warning_at_login_stops_a_subscription`

**Found by** a tester (a model), in [the gate's new check](hasty-worker-without-the-trigger.md); 18bf6ada does not have it. In a database with `synchronous_commit = off` whose logins log a warning, no row arrived.

**Cause.** The gate judged a worker at its first log line, which the warning made earlier than the subscription's own option.

**Fix.** It judges only a worker that has read its subscription.

**Test.** That case, in `test/known/fixed`.
