# A request that is running at two kills of a worker is taken for their cause

Status: open

**Found by** the drill's `kill-worker-in-failover` and by `TestWorkersAreKilledUnderLoad`, once each, on a machine with several times more runnable processes than cores. A plain read got XX000. It took no effect, and its session went on.

**Cause,** by reading. A request is refused once two workers have ended while they parsed or ran it. A SIGKILL from outside cannot be told from the kernel's when memory runs out, so it counts too.
A starved worker spends much longer in each request, so two kills in quick succession can meet the same one.

**Not attempted.** The keeper could count a SIGKILL only if its cgroup's count of such kills has risen.
