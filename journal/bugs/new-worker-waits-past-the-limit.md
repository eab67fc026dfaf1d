# A new worker waits for a verdict past a request's limit

Status: fixed
Cases: `new_worker_waits_past_the_limit`

**Found by** the developer of [the checkpoint's fields](checkpoint-omits-session-state.md), and shown by their tester, both models. A worker died 9 s into an outage, and a write got its 08007 after 10.2 s.

**Cause.** `TakeOver` gave each session at least a second, so that a commit whose fate can be known does not get 08007.

**Fix.** A request that is still within its limit is answered within it. One whose limit has passed while there was no worker is late whatever happens, and still gets that second.

**Cost.** A commit whose verdict would have come in that second gets 08007.

**Test.** `TestASuccessorRefusesWithinTheLimitIfItStillCan` in `internal/relay`. It replaces the case, which passes only if a worker starts within a second.
