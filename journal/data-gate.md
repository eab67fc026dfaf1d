# What may destroy data, and on what proof

A node once rebuilt itself after three failed starts, 30 s without a stream, or a word in its server's log. Those are now reasons to *ask*.
The primary answers, in `internal/cluster/leave.go`, for both engines.

## The rule

A node with files that may hold commits sends a *plea*, and acknowledges nothing while that stands. The primary gives *leave* once as many other standbys as a commit needs have flushed:

| The node's log | The others must have flushed |
|---|---|
| Is on the history, or leaves it at a known place | Up to there |
| Cannot be read: the server does not start, or was promoted by hand | All that the primary had flushed when the plea came |
| Has had no part in an epoch that has since opened | That epoch's barrier, which its opening shows. Too many others that are known to be empty still hold it up |

"Has flushed" is the standard of a commit: a standby that said so and is now down still counts. One that has leave, or is empty, does not. So of two standbys that are both too far behind, the shorter log goes first,
and the other waits until the first has passed it. Equal logs go by name, so that a primary whose agent restarts makes the same choice.
A node with leave holds nothing that matters, so its vote counts in full. Without that, the loss of the primary's disk during the copy would keep the cluster down.

## Every place

| Where | What it destroys | Its proof |
|---|---|---|
| `cluster`: `giveUp`, the way to `OpRebuild` for a node with files | The database | Leave, and no [delay](bugs/delayed-standby-rebuilt-after-failed-start.md) on a node without a vote. With `Discard`, [the old database is kept](bugs/discarded-standby-and-a-lost-disk.md) until the new one is whole |
| `cluster`: `copyBeside`, the only other | A database that [cannot replay its log](bugs/standbys-cannot-replay-a-copy.md) | A whole copy of the promoted primary, until which the old one is kept |
| `cluster`: `revive`, for a blank node | What an interrupted rebuild or creation has left | The `unfinished` marker, written only after the above. A [restored backup](bugs/unclaimed-timelines.md) counts as a lost disk |
| `cluster`: `found`, `OpInit` | Nothing | No epoch has opened, every voter is blank, and none was to adopt |
| `postgres`: `clearData` | A half-made database | The marker. Any other directory must be empty |
| `postgres`: `claimData`, and `rewind`, `mend`, `keepOnly` and `emptyLog` behind it | Pages, files and log | `OpRebuild`; a source in the primary's epoch that has answered; the same system identifier; `holdfast.format` or the marker |
| `postgres`: `resolveKept` | The kept copy, or a half-made database in its favour | No `unfinished` marker; or the marker, and the list that is written once the copy is on the disk |
| `postgres`: `claimTablespace` | A tablespace's files | A link that was there, or this node's stamp, or no files. And a probe that the source must not see |
| `postgres`: `emptyTablespace` | A tablespace that the source lacks | `OpRebuild`, and a link in this data directory |
| `postgres`: `vetLinks` | A link in `pg_tblspc`, and no file behind it | Replay has just made it, and is held there |
| `postgres`: `sealMend` | An unfinished segment | The rebuild has fetched it, and the server fetches it again |
| `postgres`: `recoverBackup` | A backup's files, by replay, and its `standby.signal` | `adopt = true`, and a cluster that may be founded |
| `postgres`: `editOverrides`, `alterSystem` | Values of `ALTER SYSTEM` | The setting is the agent's own or too low to start with, or the cluster has a newer value |
| `postgres`: `dropOtherLog`, `keepDiverged` | Log off the history | `OpRebuild`. Written segments are moved to `pg_wal/holdfast_diverged`, in place of the last rebuild's |
| `postgres`: `dropUnreachedTimelines` | A history file | `pg_waldump` finds no record of that timeline |
| `postgres`: `capTornRecord`, `carrySpares` | A segment | Its header shows that it has not been written |
| `postgres`: `tendSlots`, `removeSlots` | Log that a standby may want | The quorum is ahead of that standby; or the agent ends for good |
| `postgres`: `keepLog` | Log that the archive may want | The archive has it, archiving is off, or the slot has lost it already |
| `postgres`: `dropStrandedSlots` | A logical slot | It was there while this node was the primary, another's epoch has opened, and nobody uses it |
| `minidb`: `Clone` | The database | `OpRebuild`. It copies beside the old one, and swaps when the copy is whole |
| `minidb`: `Log.recover`, `Log.Trim` | A torn tail; old log | It is the end of the last file; a checkpoint that has all of it is on the disk |
| `minidb`: `upgradeTables` | The text of a default | It is [replaced in one transaction](bugs/builtin-old-tables.md), with every row |
| `holdfast drill` | Its cluster | It has made that temporary directory itself |
| `agent/store`: an embedded member's data | The node's copy of the record | It joins the other members anew. No commit is there |

## What is left

- A primary whose agent restarts forgets how far an absent standby had come, so an outrun one waits for that standby or for the operator.
- Two nodes have no majority without one of them, so a standby that is damaged waits for the operator. One whose log ends before the open epoch gets leave, since it [must have lost its disk](bugs/old-disk-of-a-pair-never-heals.md).

## What it costs

A rebuild begins a heartbeat or two later, about 0.1 s. The primary's disk holds the log that its quorum lacks, up to `max_slot_wal_keep_size`. A failover is as fast as before.

## The simulation

`TestNoRebuildTakesACommitFromItsMajority` adds a primary that outruns its standbys, and servers that do not start, to the usual faults. At every rebuild it counts the disks that still have the node's last commit.
It failed the old rules, and three drafts of the new:

| Draft | What the simulation showed |
|---|---|
| Two nodes may rebuild on the primary's copy alone | The primary's disk was lost during the copy, and with it everything |
| A diverged log counts for nothing, and needs all that the primary has | It and two outrun standbys waited for each other |
| Leave ends when the node reports that it is rebuilding | Two answers to one heartbeat came in the wrong order, and the node counted again |

`scripts/old-rules` puts one old rule back at a time, and runs the random schedules. Each fails within a hundred seeds:

| Old rule | The fault that shows it | What fails |
|---|---|---|
| Old etcd data is believed | A store on the nodes' own disks, which go back in time | A deposed primary answers under its lease |
| At most one disk is stale | Any minority forgets | A commit is lost |
| A node that cannot start votes as empty | Starts that fail for a while | A commit is lost |
| A rebuild needs no leave | Servers that break, or are outrun, at any moment | A commit is left on a minority |
| A rebuild before the opening keeps nothing | The same, during a promotion | A commit is left on a minority |

The model's store is a majority's newest record. It has no Raft, so it cannot show logs of etcd that part.
