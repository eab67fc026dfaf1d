# `NOLOGIN` ends a session once its last backend has gone

Status: open
Cases: `nologin_ends_session` passes on most runs; `nologin_ends_idle_session` shows it always

**Found by** the testers of the guards and of the record, both models, on 3599dc4.

**How it shows.** A session whose role has lost `LOGIN` gets FATAL 08006, with no fault anywhere. A direct connection carries on. Nothing is lost.

**Cause.** A proxy closes a role's last backend when it is over its share, or after ten idle minutes. The server then refuses the login for a new one.

**A wrong guess** was that [the scheduler](../scheduler.md) had closed this, since the first case passed. It failed 2 of 10 runs on PostgreSQL 15, on a loaded machine.

The second once passed too. It went on after 60 s even if the backend was still there, and steady load does not always close it. It now has more roles open a block than there are backends, and requires that the backend has gone.

**Not tried.** Sparing that backend would let a barred role's idle sessions hold the budget, and would not outlast a failover.

**Why it stays open.** Whoever bars a role means to end its access, and the session gets a clear error with nothing lost. [The manual](../../docs/compatibility.md) lists it as a difference.
