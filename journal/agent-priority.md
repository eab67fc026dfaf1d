# The agent goes ahead of its server's clients

**Decision.** The agent, the gate, the postmaster, replication and the agent's backends run at nice -15 if the agent may do that. Otherwise the server's other processes are lowered by 10.

## The problem

On Linux 6.18, 64 direct clients on a node's two cores [had its primary replaced](bugs/waits-past-the-limit.md) in 7 clusters of 9.
A fair scheduler gives each of 65 processes 3% of a core there, and an idle agent [uses 16%](write-gap.md#an-idle-agent) on these virtual machines.

Autogroups made it worse. Outside a control group with a CPU controller, Linux shares a core among sessions first. Each backend calls `setsid` and so has a whole share.
The agents of a local cluster had one between them, which they shared with the proxies and the load.

## The options

| Option | Verdict |
|---|---|
| Excuse a server whose backend is runnable | [Built](../experiments/failure-timers), and changed nothing, since the agent starves too |
| Start the whole server at a lower priority | Does nothing under autogroups. The agent's backends and replication would still queue with the clients', and no process can be raised again without privilege |
| Have the gate's filter skip `setsid` | The server would be one autogroup. But `pg_cancel_backend` signals the backend's process group, which would not exist |
| Keep a core free by affinity | Half of a node of two cores |
| A control group for the clients | Needs delegation, which a container does not have |
| Real-time scheduling | Needs privilege, and a backend that spins would keep a lock's holder off the core |
| **Give each process a class, on both scales** | Chosen |

The classes come from `pg_stat_activity`, five times a second. A title would not tell a copy of the database from the agent's other work, and a copy must not go ahead of clients.

**Locks.** An urgent process can wait for a lock that a client's backend holds. That backend competes only with its equals and a few urgent processes, as it did before.
The checkpointer and autovacuum are therefore ordinary. Such a wait can still be long, so a server's answer has at least 1 s, whatever `failure_timeout` is. Heartbeats wait for no lock.

**Why raise where allowed.** A lowered backend also yields to every other program on its host, and the kernel lets an unprivileged user change only ten autogroups a second.

## What we got wrong

All of this ran on a quiet machine with Linux 6.18 and autogroups, PostgreSQL 18 as 1+2, and two cores for the primary. There were three runs of each.
[The switches](../experiments/failure-timers/priority-switches.patch) are kept.

**At first every backend of the agent's was urgent, and a saturated primary served a quarter less.** We take the cause to be the frontier: a backend that waits for the CPU answers many requests at once,
and one that never waits is asked again and again. The `app` mix was offered at 4,000 a second (`peak/overload`):

| Urgent | Served a second |
|---|---|
| Nothing | 2,823, 3,350, 3,477 |
| The agent, all its backends and replication | 2,236, 2,473, 2,474 |
| The same without replication | 2,326, 2,519, 2,605 |
| The same as `SCHED_BATCH`, with replication | 2,549, 2,554, 2,764 |
| **Without the backends that answer proxies** | 3,278, 3,328, 3,339 |
| And without replication | 3,055, 3,189, 3,226 |
| And as `SCHED_BATCH` | 3,564, 3,593, 3,614 |

With the primary's position read at most every 4 ms, the chosen row gave 3,740 to 3,939. Proxies now ask a busy primary less often instead.

**Ten autogroups a second are too few.** An unprivileged agent needed 8 s for 80 backends, and meanwhile its server did not answer it.
Now those that wait to be lowered stay off one core. Giving the server 5 s to answer also prevented the failover, but writes through the proxy then ran at 32 to 130 a second, against 460 to 493.

## What it gains and costs by itself

The `app` mix ran at 1,680 a second. The last column is from another, noisy machine, with one writer beside four long queries on one core.

| | Longest wait in 15 crashes, ms | From a cold start, ms | That writer's transactions a second |
|---|---|---|---|
| No priority | 1,110 (741 to 1,449) | 139, 186, 514 | 123, 136 |
| **Priority** | 777 (405 to 1,301) | 350, 438, 450 | 102, 140 |
| And `SCHED_BATCH` for the agent and its whole server | 659 (552 to 1,385) | 210, 298, 449 | 52, 54 |
| Or for the agent alone | Not run | Not run | 86, 90 |

**A cold start is slower with priority.** At 1,400 a second, the median of six went from 222 ms to 335. The cause was not found.
`SCHED_BATCH` keeps a waking process from taking the core at once. That wins some of it back, but halves the speed of short transactions beside long ones, so it was left out.

## Needless failovers

`busy-server.sh` ran for 15 s, with direct readers, a quarter as many writers through a proxy, checkpoints and vacuum:

| User | Readers | `failure_timeout` | Runs of three with a failover, before | After |
|---|---|---|---|---|
| root | 64 | 1 s | 3 | 0 |
| root | 64 | 300 ms | 3 | 0 |
| root | 256 | 300 ms | 3 | 0 |
| Unprivileged | 64 | 1 s | 3 | 0, in 11 s |
| Unprivileged | 64 | 300 ms | | 0 |

Before, an agent went without running for up to 12 s. Root's rows are from the first form, in which all the agent's backends were urgent.

Half an hour of the same, as root at 300 ms with 64 readers on one core of Linux 7.3, had no failover. In the first 21 minutes, whose logs were read, no agent suspected the primary.

**Not run:** under systemd, or in a container. There the threads' nice values count, which a test checks.
An unprivileged agent's server gives each new backend the agent's own priority for up to 0.2 s, so a flood of short direct connections still competes with it.
