# A power loss could make a primary look as if somebody else had run it

Status: fixed
Cases: none; a lead from reading the code

**Found by** a tester, a model.

**Cause.** The agent knows its own starts by `postmaster.opts`, which PostgreSQL does not flush. A node that was promoted soon after its start could come back with that file empty, and then gave no vote.

**Fix.** The agent flushes it at each start. Taking an empty file for its own would have let an outsider's start pass too.

**Cost.** One flush.

**Test.** `TestAStartFlushesTheServersCommandLine`, in which that file refuses a flush. No power was cut.
