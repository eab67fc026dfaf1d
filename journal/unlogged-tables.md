# Unlogged tables through planned work

**Problem.** A plain server keeps unlogged tables through an orderly stop. Here every start is a standby's, which empties them, and no standby has their rows.
A switchover was refused for that. SIGTERM could not be, so each rolling upgrade [lost them](bugs/sigterm-empties-unlogged-tables.md). The refusal had needed three more fixes for what it overlooked.

The first design rewrote them, and the files were its last resort. Now there are [only the files](#the-files-alone).

## The rewrite, and the files beside it

**Rule.** A primary that ends by plan makes them logged, and notes that in the same transaction. Whoever serves next turns them back first.
The note is in the log with the rows, so it holds for any winner, for a handover that fails, and for an agent that dies between the two. An agent of ea48181 leaves them logged, which loses nothing.

| Option | Outcome |
|---|---|
| Copy the files to the successor | At first not built, and now the last resort of a stop; see below. A checkpoint does not write unlogged pages, another standby may win, and GiST's pages have a counter that recovery resets |
| Keep the rows in a logged table, and insert them again | Not built. It runs users' constraints and input functions as a superuser |
| `SET LOGGED` while traffic flows | Not built. A publication of all tables would take their rows, on which a subscriber stops, and an `UPDATE` of one with no key would fail |
| `SET LOGGED` while traffic is held | Chosen |

**Foreign keys.** `SET LOGGED` refuses a table that refers to an unlogged one, so a cycle has no order. `SET UNLOGGED` refuses a partition that a logged table's key reaches.
To drop and add the keys would change their OIDs and validate them. The transaction changes their `contype` instead, and changes it back before it commits. The check reads nothing else.

**Sequences.** All are taken, so nothing has to tell whether one was used. That deleted the view through which `setval(..., false)` was read, and the `COPY` that looked for a row.
A table takes its own sequences along, so one that its owner had made logged is set so again.

**Cost.** The longest pause of a client that writes a logged table, on 18, with four cores that other tests shared, one run each:

| Unlogged | To logged | Back | Pause |
|---|---|---|---|
| One row | 26 ms | under 57 ms | 0.17 s |
| 39 MB with a primary key | 0.96 s | 0.49 s | 1.6 s |
| 500 tables with a row, a key and a sequence each | 1.4 s | 2.6 s | 4.3 s |
| 243 MB | over 5 s | | Refused after 5.0 s |

So there is a limit of 256 MB. A stop waits 20 s where a switchover waits 5 s, since it has no second chance. A cluster with no unlogged relation pays a listing of directories, and one query beside the opening of each epoch.

**Wrong guesses.**

- That only SIGTERM is an orderly stop. `holdfast up` sends SIGINT, which skipped the handover, and the case's first step lost every row.
- That a stop of the standbys first must lose the rows. An election among restarted nodes waits for all of them, and takes the longest log.
- That a failed first attempt to turn them back may let traffic in. A pooled connection that a restart has ended fails once, so the traffic now waits up to 5 s for the retries.

**A slow link.** At 50 Mbit/s the log of 120 MB held commits up, and the standbys deposed the primary as slow before they had its commit. The switchover said that nothing was changed, and SIGTERM exited with 0.
Now the agent tells the rules of its own burst, and nothing counts as slow until the quorum has that log, even after a refusal. Stalls and silence still count.
A stop waits while the log moves, where it used to give up after 5 s and rewrite twice more. It succeeds only if a quorum has the rows, or most agents have stopped. A server or epoch that ends otherwise is reported as a loss.
Pacing the rewrite was not built: it would hold the traffic as long, and needs the link's rate.

**The note** was first in `pg_replication_origin`, which `pg_upgrade` drops, so the tables stayed logged. A role's setting in a database is as transactional, is carried over, and goes with its database.
A dump carries it too, to other OIDs, so each entry also has the name. The role's comment has another writer.

**Indexes.** A rewrite builds invalid indexes too, and fails as their first build did. For that transaction they get the predicate `false`.
Hiding them by `indislive` was dropped on reading: one that is ready would keep entries for rows that have moved. Before 17 a table with an expression or partial index is rewritten under its owner's search path.

**What a stop could not make logged** was lost: a table under a prepared lock, one that cannot be rewritten, and whatever passed a second attempt at 2 GB within 40 s. `holdfast up` used to kill an agent after 5 s, rewrite or not.
Keeping the files was first tried by hand on 18, with 20,000 rows, a GiST index and a prepared insert. With hard links taken after a clean stop, and put back during a second one, it had all 20,001.
But the counter of unlogged LSNs had gone from 0/3EA to 0/3E8, below an index page's 0/3E9, by which GiST detects concurrent splits.
That seemed to need a new index, a second start as a primary outside any election, and a proof that no other node has served between. All three guesses were wrong.

**Rule for the files.** They belong to one point of the log, the primary's shutdown checkpoint. Whichever node is promoted at exactly that point gets them, and nobody else ever does.
An epoch opens with a commit on a quorum, so a node that has missed a primary cannot be promoted there. The position is the whole proof. The second attempt at a rewrite is deleted.

| Need | How | Turned down |
|---|---|---|
| Pages that only the buffers have | A fast shutdown, which also sends its checkpoint to the standbys | `CHECKPOINT` skips them. A copy from a running server could name transactions that the successor's log lacks |
| To outlast a standby's start | Hard links in a directory of each database, so on the tablespace's file system. Its prefix `pgsql_tmp` keeps it out of backups | A copy, which needs the room twice |
| To come back unseen | `recovery_end_command`, which runs after `ResetUnloggedRelations` and before recovery ends for sessions. A failure ends the server. It is set by a reload, only while there are files, and the startup process is seen to have woken and slept again before it is promoted | A second start. Having it on the command line, as at first: every promotion then starts a shell, which takes 1.3 ms at the median and 3.2 ms at the 99th percentile of 500 calls of `system` on a busy host |
| GiST | Each page gets the LSN 1 and no NSN, as after a build, and a new checksum | `REINDEX`, which the prepared lock bars as well |
| Another winner | It sees that its log ends with a shutdown checkpoint, and fetches the files from the last primary's agent before its promotion. After a crash it reads 200 bytes and asks nobody | Pushing them, since the winner is not known. Announcing them, since the standbys may be down |

**What failed.** The first version kept the files only for the same node, if most agents had stopped. A cluster of one passed. Three nodes lost the rows on 15 and 18, although the primary had stopped last with the longest log.
An election lets its favourite fetch log and draw level, so no node can count on winning again. That led to the copy, which also covers a stop of the primary alone. With a table of 1.1 GB in memory, that stop took 5.8 s until the successor served, in one run on two busy cores.

A stop of all agents at once then hung: the log's gate held the agent's own commit for standbys that had gone, and a clean shutdown waits for every session.
The gate now lets a commit go once the server is stopping, no session is left that could read it, and the gate has shut that session's socket down. A subscription's worker has no client and stays held, so the shutdown then fails after a minute.

| What was wrong at first | Found | Now |
|---|---|---|
| The gate read `IsBackgroundWorker`, which 18 does not have, and so turned itself off there | By its tests | It reads `MyProcPort`, which 15 to 19 export, with the socket first |
| It took `ProcDiePending` to mean that the session sends nothing more. But only the branch of `SyncRepWaitForLSN` that sees the flag silences it, in 15 to 19 alike. A session that is held in the branch for a cancel gets the flag from the shutdown, and **was acknowledged a commit that no standby had** | By reading, and then on 15 and 18 in the first run. It was never released | The socket is shut first, whatever the branch. To tell the branches by the warning's text would depend on the language |
| A session with a temporary table commits as it exits, when it ignores every signal. With the standbys gone the shutdown hung for its minute, and the rows were lost | By reading, and then on 18 | Once every process in a database is exiting, the checkpointer alone is told that no standby is needed |
| A stop of all at once exited with 1, if the standbys' agents outlived the primary's server. No row was lost: the archive's mark had not moved over what the shutdown archived | In 1 of 8 such stops with an archive | The mark is moved afterwards. To wait for the archive beforehand did not help |

`SET LOGGED` still goes first, since rows in the log outlast any failure that follows. A switchover is still refused, because it can be, and the copy has no bound on its pause.

**A successor that could not take the files** was promoted without them: one with no room, one that lacked the checkpoint, or one that ea48181 had started. With 50 MB free on both standbys, 0 of 1,000 rows were left.

**Rule for the handover.** Nobody is promoted without the files while the last primary says that it has them, and its agent does not stop while it is the only one that can serve them.
The winner declines before it has touched its server, so it keeps its trust, and asks for the old primary, which has the longest log. That one serves again and tries later.
The rule does not ask why the copy failed. The case shows it with a disk that has bytes but no inodes, and with streams that end before the checkpoint.
A winner that lacks the checkpoint cannot see it in its log, so the shutdown is announced to the standbys as well. After a crash there is still no question.

A vain shutdown costs an outage, so the primary first asks each standby whether it could take files of those sizes. If none could, no epoch ends. If only some could, the election is asked for one of them.

| Option | Outcome |
|---|---|
| Keep the old primary's links, and take them later | Not built. The successor would serve empty tables meanwhile, which is a wrong answer, and after its first commit the files fit no point of the log |
| Ask about room, and nothing else | Not enough: the second and third stops of the case pass that question |
| Stop with the files, and have the standbys wait for this node | Not built. It would keep the rows through a supervisor's kill, but nothing is served until the node is back, and one that is being retired never is |
| Put the stop off, and serve | Chosen. The systemd unit lost its limit of 120 s for it |

A primary with no lease does not put its stop off. The other hosts may be powered off already, and it would wait until it was killed, where the files on its disk keep the rows.
A standby declines for 30 s at most, and not at all if the old agent does not answer. Otherwise a primary whose server no longer starts would keep the whole cluster down for its unlogged tables.

With one of three nodes down, the stop used to wait 30 s for a successor and report a loss that was none. It now asks the election's own rule whether its vote will be needed.
Counting itself among the stopped was the first idea, and is wrong for four voters, of which two trusted and one restarted can elect.

**Limits.** The old agent must live until the copy ends.
PostgreSQL's shutdown waits until each logical consumer has confirmed all that was read for it. A tester's consumer confirmed only the last change that it had handled, as psycopg2's does while a change is unconfirmed: nothing was served for 63 s, and the table was then empty. So the agent terminates those WAL senders once the server is stopping. One that runs SQL in the moment before could read a commit that the gate has let go.

The same tester found that `SET LOGGED` copies a sequence's count of values that are logged ahead. Up to 32 draws on a direct connection then wrote no WAL, and came again after the switchover. A `setval` of its present state now follows.
A standby that is stopped just after such a shutdown, with no successor, may say that the archive could lack commits: once in 5 staggered stops with an archive, and no row was lost.
A shutdown that takes so long that the standbys depose the primary leaves them without the checkpoint. The old agent then exits with 1.
If it has exited already, as after a stop of all, only the next primary's log tells of a copy that failed.

## The files alone

**Problem.** Testers found [seven faults of the rewrite](bugs/rewrite-hides-unlogged-rows.md), two of them wrong answers. It changes `xmin`, hides rows from older snapshots, and commits unannounced. None had been found in the files, which also allow prepared locks and any index.

**Rule.** A switchover, a move, a stop and an adoption all keep the files. A primary is killed as before only if no unlogged table has a page, and the server shows each unlogged sequence in the state that its init fork has.
A checkpoint and the question about room come first, while the traffic flows.

**Cost.** The longest wait of a client that writes a logged table, in seconds, for each of three or four switchovers. PostgreSQL 18 on one host with a disk, on four cores that other tests shared. The two versions ran one after the other, and not alternately.

| Unlogged | 18bf6ada | The files |
|---|---|---|
| None | 0.19, 0.17, 0.23, 0.24 | 0.17, 0.19, 0.22, 0.18 |
| An empty table with a serial key | 0.33, 0.34, 0.34, 0.27 | 0.20, 0.22, 0.20, 0.21 |
| One row | 0.32, 0.30, 0.32 | 0.48, 0.35, 0.35 |
| 40 MB | 1.49, 1.60, 1.46 | 0.68, 0.56, 0.44 |
| 1,030 MB | Refused | 2.80, 2.31, 2.40 |

- The copy takes as long as the link needs, where the rewrite was refused after 5 s. So a switchover over a slow link can pass the clients' 10 s. It is refused only above 2 GB. A timed sample of the link was turned down, since a busy host would refuse at random. To copy ahead and then send the changed pages was not built.
- Any unlogged row now puts a stop off while too few standbys are up to elect one, unless the election must wait for this node.
- A standby that does not answer costs the shutdown 2 s. It used to cost up to `wal_sender_timeout`.

**What the files had to learn.**

| Need | How |
|---|---|
| Lock holders and open transactions go on, as after a kill | The sessions are halted and cut off before any of them ends |
| A standby that dies during the shutdown leaves enough votes | The shutdown counts as a planned stand-down, as the kill does |
| A winner that took the files, failed and won again is no success | It names the epoch when it reports |
| A winner that is stopped before it opens has the only current files | It keeps them likewise, and the next winner asks every member |
| [A failed try of a move](bugs/failed-move-empties-unlogged-tables.md) | The home does not follow a far winner before it opens |

**Checked by hand.** A cluster of 18bf6ada was upgraded node by node under an unlogged load through its old proxy, with switchovers in both directions between the releases: 825 of 825 rows, and no error.
In nine stops of the primary, followed by one or both standbys after 0 to 550 ms, all rows were kept. One reported a loss all the same, since its epoch opened during its shutdown and it took that for a successor's. It now goes by the server's epoch.
