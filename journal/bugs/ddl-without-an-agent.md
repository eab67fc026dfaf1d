# A cast that was made while the agent was down left a setting for the next client

Status: fixed

**Found by** the developers, by reading, and since reproduced. It came with [the event trigger](../event-trigger.md), and was in no release.

**Cause.** The trigger lets DDL pass when there is no agent. The next one serves before it has read the whole catalog, and until then proxies keep theirs. The check no longer sees casts, and a reading by name left them out.

**Fix.** A proxy that finds the catalog unread again within an epoch has the casts and operators read at once, and each backend's statements wait for a refresh. While the catalog is unread in any epoch, a statement
whose function declares a variable of a user's type has its names read before it runs. That second rule was only argued: the test's form for it passes without it too.

The same is done after a failover, unless the proxy had the whole catalog from a live agent less than 0.9 s before. The trigger waits 1 s for an agent, so a quick failover has nothing to find, and pays nothing.

**Test.** `TestStatementsMeetAChangeThatWasMadeWithoutAnAgent` and `TestStatementsMeetACastThatWasMadeWithoutAnAgentBeforeAFailover` in `test/protocol`.
