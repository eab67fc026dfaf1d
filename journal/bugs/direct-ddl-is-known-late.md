# For 0.1 s after some DDL on a direct connection, a statement went by the old definition

Status: fixed
Cases: `direct_retype_rounds_by_old_type`

**Found by** the developers, by reading, and since reproduced for a column's type. A `%TYPE` variable of `numeric(20, 1)` held 1 and not 1.1, in a session that had never called the function.

**Cause.** The backend had [compiled the function for another session](old-type-in-a-tied-session.md). A proxy replaces such a backend when it hears of the change, which for a direct connection is at the agent's next poll.
[The check behind a request](../direct-changes.md) comes after the function has run. It also [misses an operator class, and a domain's default in a large catalog](schema-changes-that-escape.md).

**Fix.** [An event trigger](../event-trigger.md) holds the command until the agent has announced it, so the proxy knows before the statement is sent.

The trigger's first form named only the table in the command. A tester, a model, then found 36 of 36 calls wrong for a variable that took its type from a partition, a child or a typed table. It now lists those too.

In a database without the trigger, a statement whose code takes a variable's type from a name now has the agent look at its names first, which costs a few milliseconds each time. `TestWhatOnlyTheServerCanTell` shows it.

**The option that lost.** The second judgement could ask whether the backend's compiled types are still right, and run the transaction again. But a write's check rides with its commit, so each write that calls such a function
on a shared backend would need a round trip before it, and stacks and large results would need the same. That was not built. On a direct connection, a session that has called the function keeps the old type for good.

**Test.** `TestAVariableHasTheTypeThatADirectConnectionHasJustGivenIt` in `test/protocol`. `TestTheTriggerTellsTheAgentWhatDirectDDLChanges` in `internal/control/pgservices` has the other kinds of object.
