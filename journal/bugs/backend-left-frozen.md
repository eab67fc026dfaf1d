# A killed agent left a backend frozen with its locks

Status: fixed
Cases: K22

**Found by** an earlier tester, a model, in the code that holds a backend still while it is fenced.

**Cause.** SIGCONT came from the agent, which could die after its SIGSTOP.

**Fix.** The kernel sends SIGCONT when a pipe that only the agent holds is closed. That costs a pipe for each such fence.

**Test.** `TestABackendGoesOnWhenTheAgentThatHoldsItStillIsKilled` in `internal/control/pgservices`.
