# Tests that hoped for a race

Status: fixed
Cases: the tests below

**Found by** runs of the tests beside other work, at load averages of up to 300 on 32 cores. Each failed once, and passed alone. None saw a wrong answer.

| Test | How it failed | Cause | Now |
|---|---|---|---|
| `TestAWriteFollowsACommitOnItsBackend` | No two sessions shared the backend | It stops the WAL senders, and took so long that this caused a failover | `testkit.AwaitSenders` has the cluster wait for them for longer than a proxy holds a statement |
| `TestAWriteThatWaitsForALockHoldsUpNoStack` | Too few writes overran | It hoped that the blocked write would land ahead of another in a stack. A starved server also makes a shape count as slow, and then nothing is stacked | The proxy is frozen while that write and eight more are sent, each of a new shape |
| `TestALongReadThatWasTooEarlyIsCancelledOnItsReplica` | Too few reads were too early | It hoped for three in 1,000 rounds | The log is kept from the replicas while the primary writes. Three rounds do |
| `TestResultIsCutInTheMiddle` | 40001 | Replays that must get their locks back have one second from when other work begins to wait, and its other cases were that work. They take 80 to 130 ms at a load average of 58, so the bound is no fault of the product | Those cases meet a failover at which nothing else waits |
| `TestReadsAreFreshWhileAReplicaLags` | The healthy replica served 0 of 944 reads | A proxy reads a new table on the primary until every replica has it. The test stopped one's replay a moment before the proxies knew that: 4 times in about 50 | It waits until a replica serves the table through each proxy: 0 in 240 |
| `TestALongReadThatNobodyWaitsForIsCancelledOnThePrimary` | It had not | It slept until two reads were queued, for up to 100 rounds | It waits for the queue, and a lock holds the first read |
| `TestShownValuesAreNotIssuedAgain` | No reserved value was shown | Under Patroni every reply waits for what has been flushed. Its other draws have the log flushed, and could come first | The reserved draw comes first, and again if the server has flushed before it |
| `TestNoCommitIsShownWhoseWaitWasCutShort` | No commit came to wait, and the primary was replaced | Probably its block's `transaction_timeout` of 200 ms ran out while the senders were being stopped | The limit is set in the request that commits |
| `TestRepliesAreHeldUntilNoPermitCanBeUsed` | The permit was never used up | The agent took 1.1 s to restart, and was replaced | Its cluster waits 5 s. The rolling upgrade's test keeps the default |
| `TestRepliesAreHeldForAProcedureWhoseProxyIsSilent` | It signalled a WAL sender that had just gone | The agent had restarted | `testkit.StopSenders` waits for the replacement |

**Wrong guess.** For the replica that served nothing, we first suspected a failed probe, which keeps a class off the replicas for some seconds.
But all three proxies did the same, and none had opened a backend on a replica.
