# A run of DDL held up everybody

Status: fixed
Cases: `migration_starves_others`, K20

**Found by** a review of commit 3599dc4. While one session made tables, statements on an unrelated one got 57P03 beside a healthy primary.

**Cause.** Each change put the whole catalog in doubt, and all statements waited until it had been read again.

**Fix.** The catalog is [kept object by object](../catalog-invalidation.md), and a change costs only the statements that depend on it. DDL takes 42 ms in place of 18.

**Test.** `TestATenantDoesNotWaitForAnothersMigration` in `test/protocol`, and `TestAChangeUnderWayFallsOnItsDependents` in `internal/relay`.

**The case's time.** It passes, but took 68 s and 115 s on a busy machine, against a limit of 120 s. It makes 2,000 tables on a direct connection, in each of two clusters.
One such table takes 14 to 17 ms with the agents' event triggers, and 1 to 2 ms with `event_triggers` off. In the part that it judges, the longest wait was 0.11 s.
