# A busy holder of an advisory lock ended at the postmaster's death

Status: fixed
Cases: `busy_lock_holder_at_a_postmasters_death`

**Found by** the tester of the core, and shown by another tester, both models. Six holders got 08006 in 13 kills of the postmaster or its gate. The case fails on e453cbd too.

**Cause.** The agent kills the backends that are left. One with a request unread resets its connection. Off the loopback a reset may follow a lost FATAL, after which the locks would have been free, so the proxy makes no claim.

**Fix.** The agent takes a copy of each such backend's socket, and shuts its sending side once all have been killed. That end arrives in order behind any FATAL, which is the proof that the proxy already takes.

**Turned down.** The agent could list the backends that it has killed. But one may have sent a FATAL and freed its locks just before.

**Limit.** The agent needs the right to trace the backend, which `kernel.yama.ptrace_scope` above 0 and most containers give only with `CAP_SYS_PTRACE`. Without it the holder ends as before.
So it does if something else kills a backend that has a request unread.

**Cost.** About 15 system calls for each process that outlives its postmaster.

**Test.** The case, in `test/known/fixed`, which now looks only at how the connection ends. With a real holder and a failover it passed 30 of 32 runs on overloaded cores.
In the other two the claim was made, and the new primary's first search of the WAL ran out of time.
