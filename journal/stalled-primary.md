# A primary that is alive and commits nothing

## The problem

Failure detection asked two questions: does the agent send heartbeats, and does the server answer a query? A server whose
disk has stalled passes both, since the status query touches no file. So does one whose replication port alone is cut off.
Commits hung, the proxies refused statements after 10 s, and the manual said to stop that agent by hand.

Replacing such a primary is easy. The hard part is not to replace a good one. Commits also hang when the *standbys'* disks
stall, when all nodes share one stalled volume, and when a standby is down. A failover then cures nothing, and costs every
open transaction.

## Seeing the stall

| Signal | Verdict |
|---|---|
| Commits are slow | Fires under overload, which a failover makes worse |
| A barrier every second that must finish | Sound, but an idle cluster would write for ever, and reads are cheaper while nothing is written |
| A backend is in a `WALWrite` or `WALSync` wait | One that hangs in `open` shows no wait event, and the names differ between 15 and 18 |
| The insert position is past the flush position | True for up to 15 s of any idle open transaction |
| **The same, and a flush that the agent then asked for has not moved it** | Chosen |

For replication, the signal is that too few standbys have received *any* byte while the primary had more. Neither looks at
a rate: overload slows the log, but does not stop it.

## Who decides

The short way is for the primary to resign. But it would then be gone even when etcd is down or no successor can be
elected, and a resignation writes the agent's state to the very disk that has stalled. So it only says "stalled" in its
heartbeats, and standbys that are *fit* stop counting those. The ordinary poll and election follow, with all their conditions.

Fit first meant alive and trusted. That is wrong for a shared volume: the primary sends only what it has flushed, so
standbys on the same stalled disk have nothing to write and look perfectly well. They now prove it with an fsync of their
own, only while a stall is reported. That leaves a race at the end of a shared stall, when their proof can arrive before the
primary's progress does, so they must have been fit for a whole failure timeout. The simulation has both cases.

A winner whose disk stalls inside its promotion has no log to watch yet. A time limit on promotion would never let a slow
one finish, on any node. It tests its own disk in the same way, and
[gives up by itself](bugs/winner-with-a-stalled-disk.md), since the election needs its vote.

## How long

Three failure timeouts, or 3 s. We began with four, because a 1.5 s burst of loss silences a TCP connection for 3 s. But such a
burst silences the heartbeats too, and is a failover already. And on two starved cores, four made one client wait 8.95 s of the
10 s for which a statement is held. A stalled disk takes half a second more to be seen.

Longest wait on 1+2 with PostgreSQL 15, where before there was no failover at all. The machine was much busier for the second column.

| Fault | Four timeouts | Three |
|---|---|---|
| Replication cut (drill, three times) | 4.55 to 4.73 s | 3.96 to 4.22 s |
| The log's next segment cannot be opened (drill, three times) | 4.97 to 5.25 s | 4.41 to 4.96 s |
| The primary's ext4 frozen for 8 s | 4.96 and 5.08 s | 3.98 s |
| One ext4 under all nodes frozen for 8 s: no failover | 8.14 s | 8.17 s |

The drill stalls the log with a file lease, which blocks `open` in the kernel and ends with the drill's process. A frozen
file system would outlive a drill that was killed, so that is [an experiment](../experiments/failure-timers).

The real freeze found what the model could not. With the agent's log on the frozen disk, the line that announced the stall
blocked its loop, the heartbeats stopped, and both standbys suspected it. Only their own blocked logs prevented a failover.
The loop now hands its lines to another goroutine.

## What is left

- A stalled volume that holds only tables is [seen after 30 s](bugs/stalled-tables.md).
- If replication is cut while nothing is written, the standbys take `wal_receiver_timeout` (10 s) to notice. The first write starts the clock sooner.
- In 1+2 with a standby down, nobody can take over, as with any other failure.
