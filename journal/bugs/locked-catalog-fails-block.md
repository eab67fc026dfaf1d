# A block that has locked pg_proc gets 40001

Status: open
Cases: `locked_catalog_fails_block`

**Found by** the developers, and since reproduced: `LOCK pg_proc`, and then `ANALYZE`.

**Cause.** Probably this, which has not been traced. `ANALYZE` sets off [the check for schema changes](../direct-changes.md), the reply waits for the agent's look, and that waits for the block's lock. No fix has been tried.

**Test.** An expected failure in `test/known`.
