# A role can misuse the guards, and a RESET can log a secret

Status: open
Cases: `prepared_guard_ends_a_session`, `reset_then_savepoint_logs_a_value`, `reset_logs_a_startup_value` (fixed)

**Found by** the developers, and reproduced by a model. The proxy's statements run as the client's role, so any role can imitate them.

| Case | Cause | What a fix would take |
|---|---|---|
| `prepared_guard_ends_a_session` | A guard is an advisory lock, and [a prepared transaction that holds one cannot be ended](prepared-guard-stops-commits.md). Without prepared transactions a role can delay commits by about a second each time | A lock that needs a privilege |
| `reset_then_savepoint_logs_a_value` | Only `SET` can put a value back without taking the snapshot, and it has no parameters. Whoever may read the server's log or that role's rows of `pg_stat_statements` sees it | Putting the value back again after each `ROLLBACK TO`, and answering `SHOW` in the proxy. To use `set_config` at once would fail every such block that goes on to `SET TRANSACTION` |

**Fixed in part.** The value now waits for the block's first query or its end, and goes as a parameter. `LOCK`, `NOTIFY`, `SET TRANSACTION` and a `SET` of another name may pass it. A savepoint may not, since a rollback to it would lose the value.
`TestAPinnedSessionGetsAStartupValueBackWhateverFollowsTheReset` in `test/protocol` checks that no order of statements sees it missing.

**The guards give a role no new power.** With advisory locks it can do more harm on a direct connection, and needs no prepared transaction. A role with no rights and `CONNECTION LIMIT 1` ran this on PostgreSQL 18, and then idled:

    SELECT count(pg_advisory_lock(n)) FROM generate_series(1, 1000000) n

It fails with 53200, but keeps the locks, which fill the server's table. Another role's `INSERT` and `SELECT` on its direct connection then got 53200, and its next login FATAL "out of shared memory".

Each case is an expected failure in `test/known`, and passes with its trigger left out.

**Reviewed** by a tester, a model that wrote none of it. Agreed that the guards give a role no new power. The statement above had that effect on a plain PostgreSQL 18 in 4 runs of 4.
Through a proxy, a `DO` block that caught the error and slept gave another role's `INSERT` 53200 too. The guards' harm outlasts a session only in a prepared transaction, where any lock does.
