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
