# A cancel through another proxy was lost while the primary's host was silent

Status: fixed
Cases: `cancel_lost_with_silent_primary`

**Found by** the tester of load, a model. A write was cancelled through another proxy while the primary's host was frozen. It was started afresh on the new primary, and committed. Under load the cancel also arrived after the heal, and stopped a later request.

**Cause.** The cancel went once, to the primary's agent alone.

**Fix.** It goes through every agent that the proxy has a link to, under one ID. The session's proxy acts on the first copy and ignores the others.

**Cost.** One call for each agent. While an agent has just fallen silent, the cancel's connection closes after 1 s. Through agents of an earlier release the copies lack the ID, and each is acted on.

**Test.** `TestACancelGoesRoundASilentAgent` in `internal/control`.
