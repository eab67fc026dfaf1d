# Two things that the agent does not guard against

Status: open
Cases: `idle_connections_starve_agent`

**Found by** the developers and the testers, by reading. Only the first has been reproduced.

| How it shows | Cause | What a fix would take |
|---|---|---|
| Idle connections to an embedded etcd's ports use up the agent's descriptors | etcd opens its own listeners, and takes any number of connections that have not shown a certificate | etcd on a Unix socket, behind a listener of ours that keeps only the newest strangers |
| A copy of a cluster that is given the same `cluster` name and the same outside etcd changes the members' addresses in its source's record | A member may move, and is known only by its name | Asking at the old address first, which a firewall defeats |

**Not tried.** Either of these.

**Test.** The case is an expected failure in `test/known`.
