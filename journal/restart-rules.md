# Whose vote counts after a restart

## The problem

The best log among a quorum holds every commit only if nobody has forgotten. A node that restarts may have: its disk can be a
snapshot, a backup or new. Nothing on the node can tell. Yet a cluster that ignores restarted nodes never returns from a power loss.

## The rule

Of N voters, a commit is on a majority. Call B the smallest set that meets every majority (2 of 3, 4 of 7).

- B *trusted* voters suffice. A node is trusted once it has flushed a position that the primary read after the node's restart.
- Otherwise B + 1 voters are needed, so that every majority is met twice, and one stale disk cannot hide a commit.
- A node with no log is that one stale disk, so only one such counts.

The same simulation that tests the rules runs the product's own `cluster.Node`: ten faults a schedule on 1 to 7 nodes, with lost,
repeated and late messages, drifting clocks, a store that applies writes after their sender has given up, and servers that
acknowledge falsely as PostgreSQL's do. It checks that no commit is missing from a serving primary, that no lease outlives its
epoch, and that the cluster heals once left alone. The tests run 3,000 schedules. The longest run was 100,000, with 221,428 failovers.

## What the simulation found

**A rebuild is a lost disk of our own making** (seed 832 at the time). The old primary threw its diverged log away, the new
primary then lost its disk, and two empty nodes stalled the cluster although the third had everything. But an epoch opens only
when a majority has every commit. A node that had no part in that majority has lost nothing that matters, whatever becomes of
its log. So it is *spared*: it votes as trusted, with or without a log, until it next acknowledges. In a cluster of three this
is what lets a second failover go ahead while the first primary is still being rewound.

**Before the opening, the same rebuild lost a commit** (seed 12349). Sometimes the barrier needs a diverged standby, so it must be
rebuilt first. The winner then came back with an old disk, the rebuilt node counted as the one allowed loss, and the old disk
won. That is two lost logs from one outside fault. We tried three ways out:

| Way | Result |
|---|---|
| Never rebuild before the opening; hold another election instead | Never ends: the winner now holds the new epoch, wins again, and the standby is still diverged |
| Such a node does not vote at all | Safe, but in a cluster of three one crash of the winner then stalls it for good |
| Its vote counts only if the winner holds the epoch for which it discarded its log | Chosen: any log of that epoch has all that it had |

The first two were reasoned through and not built.

**Both standbys then rebuilt at once** (seed 2945), on a timer of their own, and left one copy in the world. Now the primary
names as few diverged standbys as the barrier must have.

**A claim was not recognised by its owner** when word of it came from a peer before the store's reply. That was safe, and cost a
second epoch each time. It showed in the story of another failure, and no check had caught it.

Writing the model found a fault that no schedule could have. To say what a standby does when its agent is dead, we had to admit
that it keeps calling the same address. If that node is promoted again, the standby may be ahead of the new fork, and PostgreSQL
counts its old position as an acknowledgement. Standbys are now listed as `name@epoch`.

## What is left

A standby that is rebuilt before the opening now [keeps its old database](bugs/discarded-standby-and-a-lost-disk.md) meanwhile. The rule has since been widened to [any minority of stale disks](bugs/stale-disks-outvote.md), and to [promises](bugs/forgotten-promises.md).

A trusted node is one that has not restarted, so a cluster of three whose standby and primary restart together waits for both.
We could shorten that by asking the disk for proof of its age, but a snapshot taken a second ago passes any such test.
