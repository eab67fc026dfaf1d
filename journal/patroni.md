# Keeping the promises in front of Patroni

**Decision.** Leave durability to Patroni's strict synchronous mode, and trust it for nothing else. The observing agents
run their own epochs and lease, by majority, with no etcd. The proxy and the services behind it are unchanged.

## The problem

The proxy asks three things of whoever runs the servers: an epoch that names one life of one primary, a lease during
which no later epoch opens, and a list of standbys that are on that primary's history. We read Patroni 3.0.2's
`ha.py` and `sync.py` to see which it gives.

It gives one thing well. It changes `synchronous_standby_names` and its record of who may be promoted in a safe order,
so an automatic failover keeps every acknowledged commit. Without `synchronous_mode_strict` it empties the setting when
no standby is up, so both switches are required. The rest we had to build.

## The lease

| Option | Why not |
|---|---|
| Patroni's leader key, good for `ttl` from its last renewal | It is not a lease. Patroni deletes it early on a crash or a switchover, and an operator can too. Reading it also means speaking every store that Patroni supports |
| Ask the local REST API whether it is the leader | A frozen or cut-off Patroni answers from its last loop, or not at all, while its server serves on |
| A commit on the standbys for each request | Sound, but puts a write on every read |
| **A majority of the agents** | Chosen |

The trick is that the agents need not stop Patroni from promoting. They only stop *Holdfast* from using the new primary
until the old lease has run out. Patroni takes over a second anyway, so the wait usually costs nothing. The cost is
that a majority of agents must be up, and that a restart of the primary's agent is a new epoch.

`TestDeposedPrimaryAnswersNobody` first passed with the lease removed. A primary that sees its standbys leave stops
serving after a second for another reason, and Patroni is slower than that. The test now freezes the old primary's
senders, as a silent network would, so that only the lease can give it away. Without the lease it reads the stale row.

## The epoch is not the timeline

The timeline was the obvious epoch, and is wrong. After a backend's crash PostgreSQL restarts on the same timeline,
and then shows commits that were still waiting for a standby. A later failover loses them. So an epoch is a counter
that the agents agree on, tied to one connection to the server, and it opens only after a barrier. With the barrier
removed, `TestRestartedPrimaryShowsNothingUnreplicated` sees the unreplicated row.

Noticing the restart by polling would leave a race, since the services reconnect by themselves. Each of their new
connections therefore checks the watching connection before it is used.

The barrier runs twice. The one before the claim keeps a deposed primary, which cannot commit, from taking epochs away
from the real one. The one after it covers a primary that froze between the two. The timeline is kept only as a
tie-break, against a forced failover that leaves two primaries each with a standby.

## Smaller traps

- **Commits may not wait yet.** Patroni sets `synchronous_standby_names` just before it promotes, and backends learn of it
  through the checkpointer. An epoch opens only once the checkpointer has been seen asleep with the setting in force.
- **The quorum changes unannounced.** With `2 (a,b)` and a remembered count of 1, the safe position would be too high.
  The count is read in the same query as the positions.
- **A standby ahead of the winner** connects and reports its old position as flushed. It is read only while it streams the
  primary's timeline with an identical history file, since two promotions can choose the same number.

## What it costs

The drill, 100 sessions at 400 operations a second, half of them writes, with Patroni's shortest timers. Other work kept
the machine's load at 50 to 75 on 32 cores, so the waits are upper bounds. The frozen host's lock was
deleted by hand, in place of 20 s of `ttl`.

| Fault, three times each (Patroni 3.0.2, PostgreSQL 15) | Longest wait: median | Worst | Errors |
|---|---|---|---|
| Kill the primary's server | 4.33 s | 4.58 s | none |
| Switchover | 3.73 s | 3.75 s | none |
| Freeze its host, and thaw it as a second primary | 4.60 s | 4.66 s | 5 x 40001 |
| Crash one of its backends | 1.16 s | 1.24 s | none |
| Restart its agent | 1.15 s | 1.18 s | 1 x 40001 |
| Kill the synchronous standby | 0.38 s | 0.82 s | none |

No violation and no dropped session, there or in the same drill on Patroni 4.1.4 in quorum mode with PostgreSQL 18.
The two waits of 1.15 s are our own lease, which a restart in place has to sit out.
When a host is lost and `ttl` really runs out, the promises hold but the outage is plain: in one run, 22.4 s without a
write, 196 refusals with 57P03 and two commits of unknown outcome. That is the reason to let Holdfast do the failover.

## A forced failover

At first a forced promotion of an asynchronous standby simply opened the next epoch, and clients read the old value of
a row whose update had been acknowledged. Something that outlives the primary must know how far its log was safe.

| Who knows | Verdict |
|---|---|
| The proxies | They hold safe positions, but a proxy that starts afterwards knows nothing, and they do not vote |
| The synchronous standby's agent | Exact, but a failover is forced precisely when that node is gone too |
| A majority of agents, told before each acknowledgement | Exact, and puts a second round trip on every commit |
| **A majority of agents, told with each renewal** | Free, and up to 125 ms old. Chosen |

We meant the position to be the whole test. It is not enough: an asynchronous standby is usually much less than 125 ms
behind, so the commonest forced failover would pass while losing its last few commits. The *watermark* therefore also
carries `synchronous_standby_names`, and a direct successor that was not in it is refused whatever its position. In
Patroni's classic mode the two together are exact. In quorum mode every standby is listed, and the window remains.
The list is not applied to a successor's successor, since Patroni may have changed it in a life that we never served.

Two traps. A flush position can lie inside a record that never completes, and a sound promotion then forks *below* it; only
a position on a page boundary can, so the standby's replay position stands in for those. And a primary restored from an old
disk keeps its timeline, so our own barrier, retried ten times a second, would have written its way past the watermark.
The test now comes before the first barrier, and the refusal lasts for that life of the server. Both were found by reasoning.

Serving on with a loud log line was the other choice. The operator asked for the failover, after all. But the application
has not been told, and would go on from rows that have gone back in time. So the agents refuse until `holdfast accept-loss`.
The price is a false refusal when Patroni changed the synchronous standby behind a stopped agent.

The watermark has a file of its own, written once a second in the background. In `epochs.json` it would have put an fsync
into every renewal, and two slow disks would have stopped the cluster.

Not built: a switchover that drains first.
