# One session's statement name failed another session

Status: fixed
Cases: `latin1_statement_fails_others`

**Found by** the tester of the applications, a model. After a LATIN1 session's `PREPARE "créer"`, a UTF8 session's DDL and insert got 22021.

**Cause.** A backend keeps such a statement under the bytes that its client sent, and the proxy closed it by those under the next session's encoding. Two encodings of one name also passed for two statements, which the server takes for one.

**Fix.** A backend that has a statement whose name is not ASCII is scrubbed, with `DEALLOCATE ALL`, before another session gets it.

**Cost.** That backend prepares its other statements again.

**Test.** `TestAStatementsNameInAnotherEncodingFailsNobodyElse` in `test/protocol`.
