# A role can misuse the guards, and a RESET can log a secret

Status: open
Cases: `prepared_guard_ends_a_session`, `reset_then_savepoint_logs_a_value` (fixed), `reset_logs_a_startup_value` (fixed)

**Found by** the developers, and reproduced by a model. The proxy's statements run as the client's role, so any role can imitate them.

| Case | Cause | What a fix would take |
|---|---|---|
| `prepared_guard_ends_a_session` | A guard is an advisory lock, and [a prepared transaction that holds one cannot be ended](prepared-guard-stops-commits.md). Without prepared transactions a role can delay commits by about a second each time | A lock that needs a privilege |

**The secret is fixed.** Only `SET` can put a value back without taking the snapshot, and it has no parameters, so the server's log showed it. The value now waits for the block's first query or its end, and goes as a parameter. Savepoints, `FETCH`, `LOCK`, `NOTIFY`, `LISTEN`, `UNLISTEN`, `BEGIN` and any `SET` may pass it, and a rollback to such a savepoint makes it due again.
At first `LISTEN`, `UNLISTEN` and `BEGIN` could not, so their block got 40001. Seed 262 of `TestPromisesHoldForEveryKindOfTraffic` found that.
A `SHOW` of it cannot wait. The query then comes early, and a block that could tell gets 40001. A module's own settings still go by `SET`.
`TestAPinnedSessionGetsAStartupValueBackWhateverFollowsTheReset` in `test/protocol` checks that no order of statements sees it missing.

**The guards give a role no new power.** With advisory locks it can do more harm on a direct connection, and needs no prepared transaction. A role with no rights and `CONNECTION LIMIT 1` ran this on PostgreSQL 18, and then idled:

    SELECT count(pg_advisory_lock(n)) FROM generate_series(1, 1000000) n

It fails with 53200, but keeps the locks, which fill the server's table. Another role's `INSERT` and `SELECT` on its direct connection then got 53200, and its next login FATAL "out of shared memory".

The open case is an expected failure in `test/known`, and passes with its trigger left out.

**Reviewed** by a tester, a model that wrote none of it. Agreed that the guards give a role no new power. The statement above had that effect on a plain PostgreSQL 18 in 4 runs of 4.
Through a proxy, a `DO` block that caught the error and slept gave another role's `INSERT` 53200 too. The guards' harm outlasts a session only in a prepared transaction, where any lock does.
