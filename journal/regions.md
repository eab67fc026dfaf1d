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

### The wait in a move

The old home's clients first waited 2.2 to 3.2 s at 80 ms, against an aim of 2 s. A trace of one move gave these parts:

| Part | Round trips | Took |
|---|---|---|
| Both regions' traffic is held until the far proxy's blocks have ended, and the far node has the log | 3 to 6 | 0.3 to 0.45 s |
| The election, and the news of it back across the link | 3 | 0.25 to 0.4 s |
| A login: TCP, the request for TLS, TLS, the startup packet, two for SCRAM, and the proxy's questions | 7 | 0.6 to 0.8 s |
| The backend is proved against the role and the frontier | 2 | 0.2 s |
| Eight clients queue for two backends, and a read waits for a login to a replica | up to 11 | 0.9 s |
| The request itself | 1 to 4 | 0.1 to 0.35 s |

Each row below has the changes above it. The figure is the longest wait on the old home's proxy in each move, on three cores of a busy machine, whose load moves it by 0.3 s.

| Change | Runs, in seconds | Over 2 s |
|---|---|---|
| None | 2.17 to 3.20; 2.44, 2.80; 2.05 to 2.31 | 16 of 16 |
| The pool knows that the primary is far | 2.01 to 2.21; 1.72 to 2.79; 2.24 to 2.48 | 12 of 16 |
| The far proxies are drained first | 1.72 to 1.97; 1.74 to 2.29 | 3 of 20 |
| Lines to the next primary are opened during the pause | 1.40 to 2.01; 1.41 to 1.72 | 1 of 20 |
| The same on PostgreSQL 15, whose logins were not traced | 1.57 to 2.30 | 3 of 10 |

The pool allowed two logins at once, and passed on the last primary's limit on backends at work. Both rules spare a server's cores, and a far backend is nearly always on its way. The kernel's round trip of the first handshake now scales the one and lifts the other. Under 10 ms nothing changes.
Timing the handshake in the proxy would have taken a busy proxy for a distant one, and brought a storm of logins just at a crash under peak load.

The head start costs the far proxy's clients: in the last pair of runs their longest wait was 0.85 to 1.0 s before, and 1.0 to 1.4 s after. A line has no startup packet yet, so it takes nothing of the budget.
In the two slow moves that were read, the new primary took twice as long to open its epoch, and both proxies waited for that.

[Naming the far node as successor](../experiments/regions/warm-successor.patch) 3 s ahead, so that proxies open whole backends there, gave 2.4, 2.9 and 2.9 s. The reserve is sized for a near primary, and home reads cross the link meanwhile. It was left out.
Two more round trips could go, by TLS without the request (PostgreSQL 17 on) and by sending the questions behind SCRAM's last message. Neither was built.

### Copies across the link

A former primary first rewound from a standby across the link, which took 43 s for 15 MiB. It now prefers its own region's, and the primary to any across the link.

| Cause | Before | After |
|---|---|---|
| A round trip for each file, on four connections. Each round now asks about 128 files or 1,024 pages | 39 s to catch up after the WAL had gone, and up to 50 s for a copy | The files take 6 to 8 s in two runs, and 14 to 25 s in two others |
| A standby whose WAL was gone seemed to stream, since at 80 ms its receiver is connected for most of each refused attempt. It now has to gain some log | 18 to 20 s before the copy began | Under 1 s |

The second showed only once the first was mended. In a sample of the sockets, what is left was bandwidth: three nodes each stream the WAL since their source's checkpoint, through the experiment's tunnel, beside the files.
The far region follows again 16 to 32 s after the link's return.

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

### With real processes

`experiments/regions`, as 3+3 nodes 80 ms apart, with the default timers. No acknowledged write was lost or doubled, apart from the takeovers' below.

| Scene | PostgreSQL 18 | PostgreSQL 15 |
|---|---|---|
| Ten moves | No error or ended session, in each of four runs | The same, in one |
| 18 moves with the link cut or either primary killed, at each of six steps | Each ends with one primary, in the new region, within 17 s | Not run |
| The link is cut for 15 s | No error at home, and a longest wait of 44 to 151 ms in three runs. The far region streams 2.3 s after its return | 36 ms, 2.1 s |
| 650 MB of WAL during a cut, with 64 MB kept | No `pg_wal` passes 145 MB | 167 MB |
| A takeover: the first write after the command | 0.7 s | 0.9 s |
| The unfenced old home's last write after the link's return | 0.6 s | 0.3 s |
| Lost writes whose xids were noted, and which `pg_waldump` lists after the printed position | 1,917 of 1,917 | 1,792 of 1,792 |

The cut moves and the takeover on 18 were run before lines were opened ahead.
The three tests of `test/cli` passed 11 runs each, side by side on three busy cores, in 45 to 76 s. A twelfth was cut by a limit of 80 s that had been set for the occasion.

## What is left

| | What is known |
|---|---|
| A move can keep the old home's clients just over 2 s on starved cores | See above. It has been measured only with eight sessions on each proxy |
| All far nodes copy at once, so the region has no database meanwhile | One should go first, and be the others' source |
| Nobody else has checked a record of clients | `experiments/regions` checks only lost and doubled writes, fresh reads and one setting, with 16 sessions. The drill has no regions |
| Far standbys serve no reads | It needs each proxy's region, and a frontier that lists only that region's replicas |
| A far proxy's clients can get 53300 after a cut of a few seconds | Seen in four of the six moves that were cut so, and in one since the pool knows of distance. Not looked into |
| Not tried | Your own etcd, a restore from the archive after a takeover, subscriptions, the status page in a browser, and a round trip above 80 ms. The chart has no regions |
