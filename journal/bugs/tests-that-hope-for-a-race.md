# Four tests can fail on a starved machine

Status: open
Cases: the tests below

**Found by** runs of the tests beside other work, at load averages of 250 to 300 on 32 cores. Each failed once, and passed alone. None saw a wrong answer. The causes are from reading the logs.

| Test | How it failed | Cause | What would force it |
|---|---|---|---|
| `TestAWriteFollowsACommitOnItsBackend` | No two sessions shared the backend | It stops the WAL senders, and took so long that this caused a failover | Keeping that failover from firing |
| `TestAWriteThatWaitsForALockHoldsUpNoStack` | Too few writes overran | It hopes that the blocked write lands ahead of another in a stack | Queueing it with others behind it |
| `TestALongReadThatWasTooEarlyIsCancelledOnItsReplica` | Too few reads were too early | It hopes for three in 1,000 rounds | Holding a standby's replay just as the read is sent |
| `TestResultIsCutInTheMiddle` | 40001 | The replays missed the fleet's second. [Looks at the catalog](schema-changes-that-escape.md) may use part of it; that was not measured | |

A fifth, `TestRepliesAreHeldForAProcedureWhoseProxyIsSilent`, signalled a WAL sender that had just gone. `testkit.StopSenders` now waits for its replacement.
