# A session lost, or was not told of, a change that its transaction made

Status: fixed
Cases: `function_replaced_in_transaction`, `deferred_setting_after_reset_all`, `flushed_commit_keeps_old_parameter`

**Found by** the testers of SQL and of the record, both models, on 3599dc4. A function that was replaced and called in one transaction lost its lock and setting, a deferred trigger's setting was lost after `RESET ALL`, and a changed parameter was not reported after a Flush.

**Fix.** All three passed from 46a0b56 on, which has a `RESET ALL` not hide what code sets later (`latesets.go`) and judges a statement again when it has run. Which change closed which case was not traced.

**Test.** The transcripts and `TestAStatementThatMeetsASchemaChange` in `test/protocol` cover these kinds. None was run against the old code for these three.
