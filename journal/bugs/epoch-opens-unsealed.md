# An epoch opens before its sequences have been moved on

Status: fixed

**Found by** reading the code, by a model. It was not run. If [the seal](../sequence-seal.md) took over 5 s for any reason, the new primary served, and could issue a value again that an open transaction had seen.

**Cause.** The limit was meant for a sequence that a prepared transaction has locked. It also applied to a slow server or a failed login, where clients could draw before the agent.

**Fix.** The epoch opens early only if the server itself refuses the draw. Otherwise it waits, so such a failover takes longer.

**Test.** `TestAnEpochOpensUnsealedOnlyIfNoClientCouldDraw`.

**Left.** If a direct connection locks a reserved sequence on the new primary for those 5 s, a client may draw before the agent once it is free.

**Closed by [the door](../one-door.md).** That now takes the host's superuser or a line in `agent.hba`.
