# Who decides on the primary, and what etcd is for

## The problem

A failover must lose no acknowledged commit and take a fraction of a second. The usual design gives the primary a key
with a time to live in etcd and lets the others race for it. That fails us three ways. etcd's leases count in whole
seconds. Holding the key says nothing of who has the commits. And the primary must step down when etcd is unreachable,
so an etcd outage becomes a database outage.

## What we weighed

| Option | Why not, or why |
|---|---|
| A leader key in etcd, as Patroni has | The three reasons above. [The comparison](../docs/performance.md) has what it costs |
| Raft among the agents, with no etcd | Users who run etcd want to use it, and we would have owned a membership protocol for the log of the record too |
| etcd only hands out epoch numbers and keeps the members; the agents fence by quorum | Chosen |

Neither loser was built. Commits are on a majority of the servers, so the only fence that counts is that enough servers have
stopped acknowledging. etcd adds two writes to a failover, the claim and the opening. In the logs of local runs they take 5 to
25 ms each.

## What followed from that

**No stagger between candidates.** Every standby that has a quorum's agreement tries to claim. The claim is conditional, so one
wins and the rest learn its name from the record. We had planned ranks and back-off, and found nothing for them to do.

**A poll comes before the claim.** A claim cannot be withdrawn: a restarted node takes the record's highest claim as its own
promise, and would refuse the healthy primary for ever. So whoever sees a higher claim ends the epoch, and a claim is made only
when a quorum has agreed and could succeed. This also keeps timelines from being used up while the cluster is stuck.

**The promise on disk is only a lower bound.** A disk can come back old. A node therefore does nothing after a restart until it
has read the record, unless its server is still the same running process: then the disk cannot have been exchanged. That
exception is what lets an agent be upgraded, or killed, while etcd is down.

**Founding is an ordinary election in which everyone must vote.** We first meant the first node to create the database and
appoint itself. But then a cluster whose etcd had been wiped would look new, and its first node would overwrite the others with
whatever it had. With all votes required, the same rule founds a cluster, adopts a database on any node, and recovers from a lost record.

## Embedded etcd, and disks that forget

Raft assumes that a member never forgets. Ours must survive it, since an old database disk has an old etcd on it. Three things
happen to such a member, and each turned up in a test:

- The leader sends a commit index beyond its log, and etcd panics through its logger. We hook that, mark the data as unusable
  and start the agent again in place. The server is not touched.
- Its identity was replaced since the disk's time, and etcd stops itself. We missed this at first, because it arrives as a
  listener's error, and the member restarted for ever. One more loss then cost 41 s without a primary.
- It has nothing, and cannot tell a new cluster from an unreachable one. It asks the other agents, and founds only if all say that
  they have nothing either. If most have nothing, etcd is founded again and given the newest copy of the record.

We considered leaving and rejoining etcd at every start, which needs no detection. It puts a change of membership into every
restart, just when a second failure is most likely, so we did not.

Members that start without data question each other while they listen but do not yet answer. At founding that cost 2.1 s, and we
made them start in the order of their names, which took 0.3 s. That was the wrong cure: once three of five had formed a cluster, the last
two joined together and held each other up for over 15 s, while everything looked healthy. Two of 36 drilled failures of a new 1+6 cluster
fell into that time and found etcd without a quorum. Now a member announces that it is entering, and backs off if another does, and
`holdfast status` says when a node's member is out of touch.

gRPC's round robin sends some requests to a frozen member, where they hang, so the store keeps a client for each
endpoint and asks the next after 40 ms.

## What it costs

Without etcd's quorum no failover can begin, although the agents could safely hold one by themselves. With etcd embedded in three
nodes that changes nothing, since two are then gone anyway.
