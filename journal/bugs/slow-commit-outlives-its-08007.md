# A slow commit outlives its 08007 while no agent answers

Status: fixed
Cases: `slow_commit_outlives_its_08007`

**Found by** the tester of [the proxy's own terminate](call-commits-after-its-08007.md), a model. A `COMMIT` that waited for a lock got 08007, its row was not found on the server, and then it committed. The case fails on e453cbd too.

**Cause.** A `WITH HOLD` cursor's query, and a deferred trigger that is not understood, run after the backend has taken its commit's guard. The proxy signals no backend that has it.
The agent does: it stops the process, and sees that it is still blocked.

**Fix.** The proxy also terminates a backend that has its guard if it has the lock of `probe.Interruptible`, as each such commit does, or is blocked on a lock, a sleep or its client.
A proxy cannot stop a process, so a blocked one may wake just then, and have its wait for the standbys cut. [The gate](../log-gate.md) hides that commit, and on a server with none the proxies hold every reply.

**Cost.** One more statement in each look, which happens only when no agent answers.

**Limit.** A role without `pg_lock_status` has such a backend ended only while it is blocked. A commit whose record is being written, or which waits for the standbys, cannot be stopped by anybody.

**Test.** The case, with a cursor that waits, one that spins, and a trigger.
