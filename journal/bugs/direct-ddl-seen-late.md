# A statement ran a new definition before any proxy knew of it

Status: fixed
Cases: R4, R5, D9

**Found by** the developers. For 50 to 110 ms after DDL on a direct connection, a new trigger left a setting for the next client, a new policy ran without the session's tenant, and a write could be taken for a read.

**Cause.** Such changes were found only by polling. A write that was sent before a change was announced had the same gap.

**Fix.** [A check behind each request](../direct-changes.md) asks the backend whether it has heard of a change, and the reply waits for the agent's look. A database that makes temporary tables all the time loses about a third of its speed.
[Some changes escape it](schema-changes-that-escape.md).

**Test.** `TestAStatementThatMeetsASchemaChange` in `test/protocol`, and `TestStacksMeetChangesThatComeThroughNoProxy` in `test/commit`.
