# Some ordinary work gets an error that it did not get on 3599dc4

Status: open
Cases: `currval_after_dynamic_sql`, `unused_extension_gives_08007`

**Found by** the second tester of the proxy, a model. None is a wrong answer. Each came with a fix for one, which is why those stay.

| How it shows | Cause |
|---|---|
| After dynamic SQL in a block, `currval` and `lastval` of an earlier insert get 55000 | `noteSequences` takes all of the session's sequences for advanced, and lends none |
| With an unused `pg_buffercache` or foreign data wrapper, an open transaction that ran dynamic SQL, or wrote after DDL, gets 08007 at a failover | `WithinReach` counts every function that acts outside |
| Constant dynamic SQL, or `CREATE TABLE` and an insert into it, gets 40001 at a failover if anybody has committed since | They are taken to rest on other rows |
| An unrelated `CREATE EXTENSION` bars the replay of writes that call a function | Not traced |
| A fast stop of the primary, beside one running insert, gives idle open writes 40001 | Not traced |
| Tenants that are chosen by `SET LOCAL search_path`, with a `%rowtype` function, cost a login for each commit. `SET LOCAL ROLE` after a write can get 40001 there | A changed path counts as unknown |

**Not tried.** The first two are expected failures in `test/known`. The others have no case yet.
