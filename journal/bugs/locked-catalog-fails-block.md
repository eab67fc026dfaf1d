# A block that had locked pg_proc got 40001

Status: fixed
Cases: `locked_catalog_fails_block`

**Found by** the developers, and since reproduced: `LOCK pg_proc`, and then `ANALYZE`.

**Cause.** `ANALYZE` sets off [the check for schema changes](../direct-changes.md), the reply waited for the agent's look, and that waited for the block's lock.

**Fix.** `LOCK` of a table whose name begins with `pg_` counts as DDL that changes nothing. Such a transaction has all of its session's settings and no check.

**Not covered.** A `LOCK` in dynamic SQL whose table is computed.

**Test.** `TestABlockThatHasLockedACatalogGoesOn` in `test/commit`.
