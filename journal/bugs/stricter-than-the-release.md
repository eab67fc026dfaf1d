# Ordinary work with dynamic SQL or DDL got errors that it did not get on 3599dc4

Status: fixed
Cases: `currval_after_dynamic_sql`, `unused_extension_gives_08007`

**Found by** the second tester of the proxy, a model. None was a wrong answer. Each came with a fix for one.

| How it showed | Cause | Fix |
|---|---|---|
| After dynamic SQL or DDL in a block, `currval` of an earlier insert got 55000 | Every sequence counted as advanced, and none was lent | The backend is asked, in a `DO` block that traps the error. If it has no value, the session's stands |
| An unused `pg_buffercache` or foreign data wrapper gave 08007 at a failover | Every function that acts outside counted as in reach | Not those that only touch the server's caches, nor a wrapper without a foreign table |
| Constant dynamic SQL got 40001 if anybody had committed since | It was taken to rest on other rows | A literal is judged as the statement itself, and runs on the primary |
| So did `CREATE TABLE` and an insert into it | The catalog lacks the table | An insert is firm while its transaction's DDL has added no code |
| An unrelated `CREATE EXTENSION` barred the replay of a call | Any new operator, cast or library counted as a change of every function | Only a function that the statement has come to reach counts, or the loss of an operator or cast |
| `SET LOCAL ROLE` before a function with a `%rowtype` variable cost a login, or got 40001 | Any role could choose another tenant's type | It can only by `$user`, or by its rights on two schemas of the path |

**Cost.** The `DO` block locks the session's sequences as `currval` does. Where users may not use PL/pgSQL, the 55000 remains. So it does for `lastval` after DDL or `setval`, and for a statement whose own dynamic SQL may insert into any table.

**Not changed.** Tenants that are chosen by `SET LOCAL search_path`, with such a function, cost a login for each commit. A backend can hold one tenant's types, and the tenant is not known when the backend is chosen. A variable of type `record` avoids it.

**Test.** The scripts "currval after dynamic SQL and DDL" and "function's type under a local role" in `test/protocol/state_test.go`, and `TestWhatIsUnseenIsReplayedOnlyIfNothingInReachBarsIt` there. `TestDependencies`, `TestWhatAnInsertIntoANewTableRestsOn` and `TestOnlyAnExtensionThatAStatementMeetsIsAChange` in `internal/effects`. `TestOpenTransactionIsReplayedOrRefused` in `test/commit`.
