# Without the event trigger, a subscription confirmed rows that were lost

Status: fixed
Cases: `subscription_without_the_trigger_loses_rows`

**Found by** the developers, by reading, and shown by a tester, which is a model. With the trigger off and the primary's agent paused, a new subscription confirmed 20 rows on a primary that had been replaced.

**Cause.** Only the agent raised its `synchronous_commit`.

**Fix.** The gate terminates a worker that starts with a lower value. The launcher tries again every 100 ms until the agent has raised it. [The note on subscriptions](../subscriptions.md#what-is-left) had argued that nothing can hold a worker, before there was a gate.

**Left.** A worker that is running logs nothing when its option is lowered. So `ALTER SUBSCRIPTION ... SET (synchronous_commit = off)` on a direct connection, without the trigger, is still undone only by the agent.

**Test.** The case.
