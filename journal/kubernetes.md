# An image and a chart

**The problem.** A trial showed that an agent exited if its own name did not resolve yet, left 25 zombies as a first process, and sized `shared_buffers` by the host.

| Choice | Against | Why |
|---|---|---|
| `mmdebstrap` and `umoci` | A layer on PostgreSQL's own image | They need only a Debian mirror. The price is Debian's release of PostgreSQL, 17 |
| The program is its own init | `tini` | A proxy's processes replace each other, so the first one's end must not end the container |
| `listen_host = "0.0.0.0"` in the chart | Waiting for the name, which an agent does without that key | The agent's own connections to its server then need no DNS |
| An init container derives the credential | A second Secret | Helm cannot compute it. That credential names no cluster, but the nodes' names have the release's |
| One StatefulSet | One for each zone | Those would roll at the same time. So reads do not stay in their zone |
| No CPU limit, and no liveness probe for agents | | A throttled agent looks dead, and a restart cuts a recovery short |

**Found by reasoning.** A pod can get a sibling's last address while DNS still has it. A proxy would then judge one standby's freshness by another's reports.
So a backend that is dialled by a host name is asked whose server it is. `cluster_name` would not do, since users set it, and a custom setting can be set by a session.
Agents are not asked: a wrong one drops a message that is for another, and a round that counts one twice matters only while a proxy's clock has stopped.

**Measured** by `scripts/pods` on three shared cores, with 16 clients, in four runs. No client had an error but a drain's 57P01. The table has the longest wait.

| Event | Run 1 | Run 2 | Run 3 | Run 4 |
|---|---|---|---|---|
| A rolling restart of all five pods, with new addresses | 0.37 s | 3.6 s | 0.31 s | 3.3 s |
| The primary's eviction | 0.48 s | 2.6 s | 0.46 s | 2.6 s |
| A crash of the primary's container | 0.49 s | 2.9 s | 0.55 s | 2.2 s |
| The keepers' deaths, and growing to five nodes | 0.95 s | stuck | stuck | 4.1 s |

The machine's load average was near 200 around the last three. The slow runs also made a third of the commits. The likely cause is that a pod's backends have nice 10, and the test gives it no CPU cgroup; that was not checked.

In the stuck runs a deleted pod's agent ended and its container did not. The test was then the first process of its namespace, and collected no orphans, so a probe that was cut short would stay a zombie and hold the container. It now runs below a shell.
