# Unlogged tables through planned work

**Problem.** A plain server keeps unlogged tables through an orderly stop. Here every start is a standby's, which empties them, and no standby has their rows.
A switchover was refused for that. SIGTERM could not be, so each rolling upgrade [lost them](bugs/sigterm-empties-unlogged-tables.md). The refusal had needed three more fixes for what it overlooked.

**Rule.** A primary that ends by plan makes them logged, and notes that in the same transaction. Whoever serves next turns them back first.
The note is in the log with the rows, so it holds for any winner, for a handover that fails, and for an agent that dies between the two. An agent of ea48181 leaves them logged, which loses nothing.

| Option | Outcome |
|---|---|
| Copy the files to the successor | Not built. A checkpoint does not write unlogged pages, another standby may win, and GiST's pages have a counter that recovery resets |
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

**What a stop could not keep.** It now commits the first 256 MB, and then tries for up to 2 GB more within 40 s, which the chart's 90 s allow. `holdfast up` used to kill an agent after 5 s, rewrite or not.
Keeping the files was tried by hand on 18, with 20,000 rows, a GiST index and a prepared insert. After a clean stop, a start as a standby and a promotion, the table was empty.
With hard links taken before, put back during a second clean stop, it had all 20,001. But the counter of unlogged LSNs had gone from 0/3EA to 0/3E8, below an index page's 0/3E9, by which GiST detects concurrent splits.
So that needs a new index, a second start as a primary outside any election, and a proof that no other node has served between. It is not built, and a table under a prepared lock or beyond the limit [is still lost](../docs/known-issues.md), with exit status 1.

**Limits.** A writer of such a table whose commit waits for standbys that are gone keeps its lock even when terminated. That table is then lost, with exit status 1.
