# A rewind of our own

A crashed primary took 30 s to over 2 minutes to return to a fleet with under 1 GB of data, and read all the while from the new primary.

## Where the time went

PostgreSQL 18 as 1+2 on one machine, 900 MB of pgbench's tables just loaded, 1.5 GB of log kept, 1,500 transactions a second, and the primary's postmaster killed several times in a row.
**The machine was shared,** at a load of 80 to 300 on 32 cores with one busy disk. The builds ran one after another, once each, so trust the bytes above the seconds. Every run ended with equal tables on all nodes and a clean `pg_amcheck`.

| Step, with `pg_rewind` | Took | It grows with | Is it needed? |
|---|---|---|---|
| Start: an fsync of every file | 0.9 to 2.7 s; 38 s once, with a later build | Files, and segments kept | No |
| Crash recovery, to learn where the log ends | 0.5 to 3.5 s | Log since the checkpoint | No: the log can be read without it |
| A clean stop. On 15, a checkpoint of the new primary | 0.3 to 2.3 s | Buffers | No |
| `pg_rewind`, from the primary | 11 and 14 s, for 1,661 and 1,973 MB | All the log that the primary keeps, and every page changed since the checkpoint | Only the pages changed since the fork, and the log since then: 3 to 24 MB |
| Start: every fsync again | 1.2 to 1.6 s | As before | Only for what was written |
| Replay from the common checkpoint | 4.1 s | Log since the checkpoint | **Yes,** as after any crash |

A node that had not diverged was already spared the rewind. Under load nearly every crashed primary has diverged, by a few milliseconds of log.

## Options

| Way | Verdict |
|---|---|
| Point `pg_rewind` at a standby | Spares the primary, but still copies all of `pg_wal`, needs the first recovery, and on 15 a checkpoint in the new timeline. Argued |
| Hide the source's `pg_wal` from the tool, by functions of the same names or a proxy | It calls `pg_catalog`'s by name, and the rest remains. Argued |
| Cut the diverged log off and recover | Wrong if one diverged page has reached the disk, and nothing says whether one has. Argued |
| **List the pages with `pg_waldump`, and fetch them with the code that compares files** | Built |

Only the pages changed after the fork are fetched. `pg_rewind` takes all since the checkpoint, but each of those has a whole image in the log that is replayed. That image also
removes the hints that a lost commit left without a record, which is why replay cannot begin later. Files whose sizes differ are compared from the shorter size on, which covers what either side created, dropped or cut.
The small files, and the maps of the tables concerned, are compared whole.

The result is labelled as a standby's base backup, so that the source needs no `pg_backup_start`. For that the agent sets three fields of the control file, and has `pg_controldata` confirm them.
The state it sets is "shut down in recovery", which skips the server's sync of every file. The agent syncs what it compared, and every visibility map: replay rewrites any other page that the crash left unsynced, but not a bit that it finds already cleared.

**A standby's files lack what is in its buffers.** Replay must begin at the source's restartpoint if that is the older. We first asked it for a new one, which took 9 and 11 s just after the load, on the standby that every commit of 1+2 waits for.
Now up to 2 GB more are replayed instead, at about 400 MB a second here, and the source is asked for nothing. Without either, the test's table is wrong.

## What each change gained

| Build | From the kill to `standby`, s | Fetched, MB | From |
|---|---|---|---|
| `pg_rewind` | 22.3, 26.0; 7.5 when it had not diverged | 1,661, 1,973 | The primary |
| Our own rewind | 13.9, 22.6, 71.2 | 17, 75, 124 | A standby |
| And no first recovery, and no sync of every file | 13.0, 5.6, 4.6, 2.6, 2.2 | 14, 5, 24, 5, 3 | A standby |
| And no restartpoint of the source, at a load of only 45 | 3.5, 6.5, 4.1, 2.6, 4.4 | 9, 7, 11, 5, 11 | A standby |

The second row's time is nearly all in the two syncs and the source's restartpoint, on a disk that others kept busy. What is fetched is mostly the log that was written meanwhile.
In the last row the rewind itself took 0.2 to 1.9 s, and the replay 1.0 to 4.9 s. What clients felt was not measured apart.
A server that starts without a rewind still syncs. On a host of its own that is now one `syncfs`, which we did not measure; on loopback it would flush the other members' files too.

## Where no rewind is possible

A page that was written and one that was replayed differ in their hints, so comparing digests [fetched 560 of 588 MB](resumed-rebuilds.md). A table's page is now compared by the position of its last change, if its checksum holds
and that position precedes a checkpoint that both sides have passed. A hint from a lost commit would have moved it, and the checksum finds a torn page. For a table of 10 MB the test fetches 0.4 MB in all, against 10.6 MB by digests.
It still reads everything on both hosts. A cluster without checksums, and a directory of unknown origin, go by digests.

## A rewound standby as the source of a copy

In a drill, a new standby could not join for 90 s. It was copying from a standby that had been rewound past two forks in one segment, and that had that segment only under the second fork's name.
Streaming from its older checkpoint asks for the first fork's, so `pg_basebackup` and every retry failed. The rewind knew of this and fetches files, but the copy did not.
A copy now looks for each fork's segment on a standby, and takes the primary if one is missing. Writing the missing names was not tried: each would have to be cut at its fork and kept from the archive.

## Interruptions, and the power

Before anything is changed, the list of suspect pages, each file's least size and the checkpoint are on the disk. The list only grows: each attempt adds whatever the node has meanwhile replayed beyond the newest history's fork, and fetches all of it again.
So nothing that an attempt has written is trusted, and it does not matter which writes a power loss keeps. The marker goes only when the server is consistent and has been seen on the history; until then the node has no log to vote with and no name that counts.
The tests tear pages and cut files between attempts. None cuts real power. If the epoch that a rewind aimed at is abandoned before it opens, the log before its fork may be gone, and the files are compared instead.

On running clusters under pgbench and DDL, each crash was followed within 0.4 to 1.6 s by a kill of the new primary, the likely source or the rejoining agent. In 12 such rounds on 15 as 1+6, and 12 on 18 as 1+4, all nodes were back within 2.6 to 7.1 s,
none had to compare its files, and all ended equal. Two resumed rewinds read from the new primary, since they began before any standby had followed it. The choice now waits a second for one, and in 12 more rounds all 12 rewinds read from a standby.

## What it costs, and what is left

Nothing while no node is rebuilt. A restart that has not diverged runs `pg_controldata` twice and `pg_waldump` once or twice more. The agent now depends on that tool's text, on the page checksum, and on the control file's head; tests on 15 and 18 hold all three.

The replay is what remains. A promotion starts its checkpoint afresh, so through a run of crashes the common checkpoint stays where it was, and a promoted standby's is older still. A shorter `checkpoint_timeout` would bound that at the price of more page images,
and was not tried. A failover during the replay makes it start again.
