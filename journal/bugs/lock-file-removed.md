# With its lock file removed, a running server passed for gone

Status: fixed
Cases: none; a lead from reading the code

**Found by** a tester, a model. With `server.lock` deleted, stopping the server did nothing and reported success. A deposed primary would have run on.

**Cause.** The agent found the server's processes through that file's name.

**Fix.** It keeps the file open. An agent that starts without it finds the postmaster by `postmaster.pid`, and touches nothing. That costs one descriptor.

**Test.** `TestAServerIsKilledThoughItsLockFileHasBeenRemoved` in `internal/agent/postgres`.
