# A slow commit outlives its 08007 while no agent answers

Status: open
Cases: `slow_commit_outlives_its_08007`

**Found by** the tester of [the proxy's own terminate](call-commits-after-its-08007.md), a model. A `COMMIT` that waited for a lock got 08007, its row was not found on the server, and then it committed. The case fails on e453cbd too.

**Cause.** A `WITH HOLD` cursor's query, and a deferred trigger that is not understood, run after the backend has taken its commit's guard. The proxy signals no backend that has it.
The agent does: it stops the process, and sees that it is still blocked.

**Fix.** None has been tried. A proxy cannot stop a process. It could signal a backend that has the lock of `probe.Interruptible`, as the agent does, or any on a server whose log has the gate.
