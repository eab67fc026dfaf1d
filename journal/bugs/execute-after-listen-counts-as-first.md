# An Execute after LISTEN counted as its batch's first

Status: fixed
Cases: `execute_after_listen_counts_as_first`

**Found by** the tester of the core, a model. On PostgreSQL 18, with one Sync, `LOCK TABLE` after `LISTEN` or `UNLISTEN` got 25P01, and `VACUUM` ran where PostgreSQL refuses it. e453cbd has it too.

**Cause.** The proxy answers those commands itself, so the backend had seen no Execute in that batch.

**Fix** (`standInForCommand`). Outside a block the backend runs a `SHOW` in the command's place, unless a Sync is next. That takes no snapshot.

**Cost.** That statement.

**Test.** The case.
