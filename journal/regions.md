# A second region

**Decision.** The far region's nodes are members without a vote. The home is wherever the voters are, and each region embeds an etcd of its own.

## The problem

A cluster spanned one region. Nodes with `voter = false` could already follow from afar, but trials by hand at 60 ms showed three faults.
A move by editing the files left no primary for 70 s with the default timers. Moving etcd that way left no etcd. And after a forced move both regions took writes, and each passed `holdfast check`.

## Where the home is stored

| Option | Verdict |
|---|---|
| A field of the record | It can disagree with `Voters`, and an earlier release drops it when it stores the record. Argued only |
| **The region of the voters** | Chosen. A record without regions is byte for byte as before, and whatever changes the voters changes the home in the same write |

The price is that a member's region must never change, or an edit of one file would move the home. The record keeps the first that it has (`inRegion`), and the agent refuses the file.

## etcd

| Option | Verdict |
|---|---|
| One etcd, whose seats move one at a time | Six changes of membership for a move, with Raft across the link in between, on an election timeout of 250 ms. A cut in the middle can leave a majority on neither side. After the home's loss etcd has to be founded again. Argued only |
| **One for each region, of which the home's is in charge** | Chosen. The write that moves the home is its etcd's last. The store already gave the record back to an etcd that had lost it, and that is the hand-over. It took about 60 lines |

Before the first epoch there is no home, so the region whose name sorts first is in charge. All founders vote in the first election, as before, so a region that comes back empty cannot found a second cluster.

## A planned move

| Option | Verdict |
|---|---|
| All vote, switch over, the old region stops voting | By hand it took 26 to 30 s, met needless failovers, and needed longer timers. Commits and leases cross the link meanwhile, and a cut then stops both regions |
| Name the far voters as `Next`, and let the election choose a set | No new rule. But the lease and the election need both regions, so a cut after the primary has stepped down stops the old home too. Argued only |
| **A far candidate in the old voters' election** | Chosen. No commit rests on the far nodes before the epoch opens, so their quorum need not be asked. The command takes 1.2 to 2.1 s with the default timers |

It needs four guards. A far node claims no epoch, and is a candidate only when a switchover names it, so a failover stays at home. A far winner gives no leave to rebuild before it opens, since it is in none of the record's quorums.
And one that cannot commit in its region resigns after 6 s.

Waits in ten moves at 80 ms: up to 1.4 s on the new home's proxy, and 2.4 to 3.2 s on the old home's, against an aim of 2 s. That proxy has its lease about 1 s after the old primary's last answer.
The rest is cold backends: a login takes about eight round trips, and the slowest requests were reads that waited for the new standbys' first backends.

[Naming the far node as successor](../experiments/regions/warm-successor.patch) 3 s ahead, so that proxies open backends there, gave 2.4, 2.9 and 2.9 s. The reserve opens one backend at a time, and none on the other far standbys. It was left out.

A former primary first rewound from a standby across the link, which took 43 s for 15 MiB. It now prefers its own region's, and the primary to any across the link.

## A takeover

| Option | Verdict |
|---|---|
| Found the cluster again, and name the one that it supersedes | Every proxy whose credential names the cluster would need a new one, in the middle of a disaster. Each rule that keeps rivals apart would need an exception. By hand it took 14 s. Argued only |
| A large step in the epoch, and nothing else | An old home that keeps failing over passes any step, and then wins. Its record's versions can also equal the new one's |
| **The same cluster, with the takeover ranked above the epoch** | Chosen. Records, messages and proxies' updates are compared by it first. The far etcd is running already, so writes resume after 0.7 s |

The epoch skips 100 as in a founding, so the archive and the logical slots are handled by the same code. Every listed voter must vote, since no majority need have the longest log.
Proxies end their sessions by the path for another cluster: the control client adds the takeover to the name that it announces, and the relay is unchanged. So the error speaks of a founding.

Found by reading: the primary's change of voters checked only the record's version, and an agent's store can hear of a takeover before its rules do. Each change of the rules is now bound to the takeover that it was made under.

## Three holes that were found by reading

| Hole | Reproduced | The rule |
|---|---|---|
| The old home's etcd forgets the write that moved the home | In the simulation, by setting the store back as the link is cut. Both regions acknowledged commits | The record keeps the old voters (`Relieved`), and no primary has a lease until most of them report the new epoch. A node that knows itself to be far agrees to no election |
| Both regions take over during one cut | From the records on each side of a move's last write. Both chose floor 103, so neither outranked the other | One region's floors are odd, and the other's even. The lower is an old home like any other |
| A session outlives a takeover, if its worker dies before it hears | With real processes, by stopping the worker during the command | A checkpoint's login names its cluster, with the takeover. The session ends if the view has another |

The first rule costs a move up to a heartbeat and a write to the new home's etcd, and widens the moment at which a cut stops both regions by as much. The waits above were measured without it.
If the old voters never answer, `holdfast takeover` is allowed in the new home.

The third rule first named only the takeover, so a session still outlived a founding in the same way (`session_outlives_a_founding`). One name now covers both.
A checkpoint of the last release has no name. It takes that of its next worker's first view, and its note is written again then, since an idle session is not.

## Reads

Far standbys serve none. A proxy that knows no better would send a home client's read over the link whenever the cluster is idle, and a cut would then cost that client.
A far proxy's fresh read needs the frontier from the primary anyway, so a local standby would save it one round trip of two.

## The lag

Heartbeats to far nodes carry the primary's position and its time, and the node reports the latest that it has flushed. Both times are the primary's, so clocks need not agree.
PostgreSQL's `flush_lag` was no use: it vanishes with the connection, which is when it matters.

## How it was checked

The simulation has the link, both stores, moves and takeovers. It ran 2,500 schedules of each of three kinds: two regions, moves, and takeovers. It has one store for a move, so the hand-over between two etcds is tested only with real ones.
One takeover schedule failed, and the check was at fault. It asked for the region's longest log, whose tail an unfinished move had rightly dropped. It now asks for every acknowledged commit that had arrived.
That alone would miss a commit that had arrived and was acknowledged later, so the printed position must also be no less than any voter's, by epoch first. Nothing checks the printed time.
The random schedules missed the removal of four of five guards that were tried, so each of those has a scenario of its own.

One run by hand each, on one host, covered these: a region added to a running cluster, a region that comes back empty before and after a takeover, a failover slot, an unlogged table and `ALTER SYSTEM` through a move, and an archive through a takeover.

## What is left

| | What is known |
|---|---|
| A move keeps the old home's clients waiting up to 3.2 s, and the aim is 2 s | See above. The pool would have to open backends on all the new voters ahead of time, several at once |
| A rewind or a copy across the link takes up to 50 s even for a tiny database | `matchFiles` spends a round trip on each file, on four connections. The queries should be pipelined. All far nodes do it at once, so the region has no copy meanwhile. One should go first, and be the others' source |
| Nobody else has checked a record of clients | `experiments/regions` checks only lost and doubled writes, fresh reads and one setting, with 16 sessions. The drill has no regions |
| Far standbys serve no reads | It needs each proxy's region, and a frontier that lists only that region's replicas |
| A far proxy's clients can get 53300 after a cut of a few seconds | Seen in four of the six moves that were cut so. Not looked into |
| Not tried | Your own etcd, PostgreSQL 15, a restore from the archive after a takeover, subscriptions, the status page in a browser, and a round trip above 80 ms. The chart has no regions |
