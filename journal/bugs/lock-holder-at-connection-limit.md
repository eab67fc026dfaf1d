# A lock's holder ends if its database is at its connection limit

Status: open
Cases: `lock_holder_at_its_databases_limit`

**Found by** a model that tested the feature without having written it. The holder gets 08006, and other work waits 1 s for its claim. Nothing is lost.

**Cause.** Probably the agent's connection that [keeps the lock](../direct-connections.md#advisory-locks). PostgreSQL lets a superuser past the limit, but counts it against others.

**Not tried.** Refusing the claim at the first 53300, which would spare the wait. The hand-over itself needs both connections at once.

**Test.** The case is an expected failure in `test/known`.
