# A shared plan outlasts a reload of the configuration

Status: open
Cases: `plan_outlasts_reload`

**Found by** a model, while it fixed [the same fault between sessions](plan-keeps-anothers-settings.md). After `extra_float_digits` was lowered for the server, a new session's prepared statement still gave a constant with all its digits.

**Cause.** PostgreSQL keeps plans through a reload, so a statement from before one does that directly too. Through a proxy, one that is prepared afterwards shares that plan.

**Why it stays.** No proxy is told when a server has reloaded. Each node's agent would have to report that, and each backend reads the files at a moment of its own. No fix was built.

**Test.** An expected failure in `test/known`.
