# Three of the proxy's errors misled their clients

Status: fixed
Cases: `postgresjs_statement_never_prepared_again`, `declare_outside_a_block_other_error`, `latin1_role_cannot_log_in`

**Found by** a reviewer of the code, a model.

| How it showed | Cause | Fix |
|---|---|---|
| postgres.js never prepared a statement again after `DISCARD ALL` | It knows 26000 by the server's routine, which the proxy left out | The error names it, as does 42P05 |
| 42P03 in place of 25P01 | A kept cursor's name was refused ahead of the server's own check | Such a `DECLARE` goes to the server |
| A role whose name is not UTF-8 was told that its password was wrong | No lookup can carry that name | The refusal says so. The role still cannot log in |

**Test.** `TestWhatOnlyTheServerCanTell` and `TestStateIsReadBackOrItsUseFails` in `test/protocol`, and the bad startup packets in `internal/login`.
