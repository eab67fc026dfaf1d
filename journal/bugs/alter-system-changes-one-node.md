# After ALTER SYSTEM, an answer depended on the node

Status: fixed
Cases: `alter_system_drift`, K14

**Found by** a review of commit 3599dc4. After a change of `TimeZone`, one row had one date on the primary and another on a replica.

**Cause.** The log does not carry settings.

**Fix.** The agents [spread the change](../server-settings.md), and a standby whose settings differ serves no reads. Through a proxy the statement waits for a quorum, and takes 37 ms in place of 12. On a direct connection it [could still be lost](direct-alter-system-lost.md).

**Test.** `TestAnAnswerDoesNotDependOnTheServersSettings` and `TestAnAcknowledgedAlterSystemSurvivesACrash` in `internal/agent`.
