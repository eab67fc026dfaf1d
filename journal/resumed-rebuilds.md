# A rebuild that is interrupted

A marker file said that the data directory was being replaced, and whoever found it emptied the directory. So a second failover or a killed agent
turned a rewind of seconds into a copy of everything, and a copy started over at each change of primary. The marker still keeps the node from voting and serving. It now also says how far the work had come.

The rewind and the comparison described here were [later replaced](rewind.md).

## What an interrupted pg_rewind leaves

From the source of 15 and 18. It reads the server's own log from the last common checkpoint, and fetches the pages that this shows as changed. It appends to or cuts table files whose size differs,
and copies every other file whole, `pg_wal` included, in place. The control file comes last. Running it again is wrong in two ways:

- The log that it needs has been overwritten or removed.
- A file that has been extended now has the right size, so its tail is trusted. That came from a primary whose last pages the next failover may have lost.

| Way to go on | Verdict |
|---|---|
| Run it again | Wrong, as above. Argued |
| Rewind a copy or a snapshot of the directory | Twice the space, or a particular file system. Argued |
| Compare pages by their LSN | A torn page can have an old header and lost content, and not every cluster has checksums. Argued |
| Compare every file by digest, under `pg_backup_start` | Right whatever the directory holds. Built, as the way of last resort |
| **Undo what the next run would trip over** | Built, and tried first |

Before the first run the agent saves the control file, the history files, the diverged segments and every file's size. Before another it puts those back, removes new files, and cuts each file to the least size that it has had.
Every page left is then the original or one that the server's own log shows as changed. If the new primary's history leaves that log at the same point, the run overwrites all of the second kind. Otherwise the files are compared.
Segments from before the fork are not saved, since they can be gigabytes. One that was cut short is fetched again.

After the tool has finished, the marker holds the primary's position at that moment. Replay goes on under any primary whose history has it, once the segments beyond that history's forks are gone.

## Why both

We first meant to build only the comparison, which is simpler to prove. But a page that was replayed is not byte for byte the page that was written, so between an old primary and a promoted standby nearly all of a table differed.
One run each on 18, with 588 MB of data and about 500 MB of log kept, over loopback, on a shared machine at a load of about 55 on 32 cores:

| Rebuild | Time | Fetched |
|---|---|---|
| `pg_basebackup` into an empty directory | 3.5 s | 589 MB |
| Comparison, with no table files there | 2.7 s | 589 MB |
| Comparison, over a whole copy from the same primary | 2.5 s | 1 MB |
| Comparison, over an old primary | 5.4 s | 560 MB |
| Rewind of that old primary, with the saving | 4.1 s | 517 MB, which is the primary's `pg_wal` |

So the comparison reads everything and may fetch most of it, while a rewind's cost does not grow with the data. A copy that is resumed under another primary keeps its files, but may gain little.
The saving costs one `stat` for each file and a copy of the diverged log; we did not time it apart. The comparison also replaced "empty it and copy" for a standby that is too old or damaged.
It takes its log with `pg_receivewal`, since a slot would let a slow copy fill the primary's disk.

`TestInterruptedRewindGoesOnFromAnotherPrimary` cuts a rewind while it appends pages that the next failover loses, cuts the next run, interrupts the replay, and compares the table and its index with the primary's.
No test makes a new tablespace's link, since two servers on one host cannot share its path. None cuts the power, for which the argument is that the sizes are on the disk before each run.
