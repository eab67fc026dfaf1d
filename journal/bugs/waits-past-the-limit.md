# Under overload, a statement can wait for more than 10 s

Status: open
Cases: `starved_proxy_refuses_late` (fixed), D33, D34, D37, D46, D47, D48

**Found by** the runs on separate machines, and by drills on starved cores.

| How it showed | Cause |
|---|---|
| At 40,000 sessions near capacity, a crash gave waits of up to 13 s and many 53300s | [The backlog](../failover-wait.md) on a new primary with no CPU to spare |
| Single waits of 10.5 to 11.1 s, at 400,000 sessions and on starved cores | Not known |
| At 400,000 sessions, proxies opened 300 to 600 backends a second on a busy primary | [The scheduler](../scheduler.md) has since been replaced, and that load has not been run again |
| With starved CPUs, 57P03 with no failover, or a needless failover | [Probably the lease](../failure-detection.md) |
| After one statement that logs gigabytes, a failover must first replay it all | [The brake](../replay-brake.md) slows only commits |

**Tried.** A successor with warm backends cut the median of the longest wait from 7.3 s to 1.3 s, and [a queue now leaves its requests time to run](queue-served-at-its-deadline.md). The fleet has not been run since that.

**Direct clients starve the agent.** On Linux 6.18, 64 direct clients that read in a closed loop from a node of two cores had its primary replaced within 10 s, in 7 of 9 clusters. On Linux 7.3 that did not happen in three.
About half of the time the agent was silent for a second, and otherwise its server did not answer it. Excusing a server whose backend the kernel lists as runnable was built, and changed nothing: 7 of 9 again. The agent needs priority over its server.
[It now has that](../agent-priority.md), which `TestAgentsAndReplicationOutrankClients` checks.

**A proxy that ran for 20 ms in each 1.5 s** refused after 10.9 s. After two such gaps in a row it now expects a third, and refuses that much sooner, by up to a fifth of the limit.

**Test.** `TestAStarvedProxyRefusesInTime`. The other rows take a fleet, a saturated machine or gigabytes of log, beside which no other test could run.
