# A request that is under way at two kills of a worker is taken for their cause

Status: fixed

**Found by** the drill's `kill-worker-in-failover` and by `TestWorkersAreKilledUnderLoad`. A plain read got XX000. It took no effect, and its session went on.

**A wrong guess** was that a starved worker spends so long in each request that two kills meet the same one. But it also happened on an idle machine, and to two sessions at once, though the loop runs one at a time.

**Cause.** One kind of wait stood both for a parse off the loop and for an answer of the agent's, such as the catalog's refresh behind a read. A session in either was marked as being worked on.
In a failover such a wait is long, and a request that runs again meets it again.

**Fix.** A parse has a wait of its own. That leaves a long parse that two kills meet, so the keeper also notes in the dead worker's shared memory when it was killed from outside:
by SIGKILL, not for hanging, and with `oom_kill` in `/proc/vmstat` unchanged since the worker started. Such a death counts against nobody. If any of that is unknown, it counts.

| Instead | Why not |
|---|---|
| Never count a SIGKILL | A request that exhausts memory would end workers for ever |
| The cgroup's own count of such kills | Its file differs between versions and mounts. The host's count includes it, and a false count needs other kills in the lives of two workers running |
| The status from `wait4` alone | It comes only after the kernel has freed every socket, so the next worker could read the checkpoints first |

A killer outside the kernel, such as earlyoom, looks like any other `kill -9`.

**Tests.** `TestACrashIsBlamedOnAParseAndNotOnAWaitForAnAgent` and `TestOnlyAWorkersOwnEndIsBlamedOnItsRequest`. The second changes the count by hand, and exhausts no memory.
