# Refusing a replay only for what it read or named

**Decision.** An unseen commit bars a replay only if it changed a table that a write read, or where a guard can tell, a row. DDL bars it only if a statement can reach the object. All of it is worked out in the failover.

## The problem

[Any commit](write-footing.md) barred a write that rests on other rows, and [any DDL](replay-basis.md) every write. In one run of the benchmark of real programs, the first rule failed 94 transactions of PDO's and 83 of JDBC's
(a trigger that keeps a counter), 73 of River's, 32 of Miniflux's and 30 of Gitea's. The second failed 11 of the 13 drivers in `TestClientsWorkAcrossAFailover`.

## By table

The analysis lists the tables, and which changes matter. A hidden write by primary key can only find more rows through a new key, and `DO NOTHING` can only skip fewer through a freed one. The heap's records tell those apart.
A commit's invalidations name what was truncated, rewritten or attached. The difficulty is to know that a scan has all the records of an unseen transaction.

| Option | Result |
|---|---|
| Read `pg_locks` ahead of the write, as held cursors did | It takes every lock partition, in each such transaction. Removed for cursors too |
| Have the marker say where its transaction began | Only argued. Direct connections have none |
| Pair the xids that the proxy asks for with its positions | Only argued. It has none beside autocommit or direct traffic |
| `RUNNING_XACTS` records | Only argued. They are 15 s apart |
| **The standby's agent notes its replay position and next xid** | 4 to 50 small queries a second on a standby. A restarted primary has no notes |

That left none of the failures of PDO, JDBC and Miniflux. Gitea still lost 18% and River 9%, since their tables are never quiet.

## By row

A row that an unseen commit made has its xid as `xmin`. The agent returns those xids, and the replay's `WHERE` gets a term that raises an error if it accepts such a row.
To filter them out would be wrong: the snapshot is taken just before the statement, which may have seen some of them.
A deleted or replaced version cannot be tested, so for a query only inserts are allowed. A hidden write's own rows stayed locked, so for it any change is.

## DDL

The basis keeps the first run's catalog, and a replay compares the two object by object. A statement that can look a name up as it runs is found through the graph, by its columns' types too, and still goes by any change.
We first left all DDL in that class. The drivers' test interrupts a Django migration, so the usual kinds now go by every word in them.

## Late replays

With those refusals gone, a quarter of all interrupted writes of 13 programs failed as `locks_lost`: the fleet's wait reached its second in 32 of 34 crashes.
We suspected the new scan. A trace of each replay's waits showed about 0.45 s for the new primary's catalogs, against 0.06 s for its statements.
A replay has its locks once its statements have run, so it now counts as caught up then, and compares afterwards. With eight programs on three cores, four crashes each way, late replays went from 12 to 0 and the wait from 1.0 s to 0.5-0.7 s.
Our first two tries changed nothing, because they hooked the last of three places that wait. The agent also puts off reading whole catalogs until the replays are over.

## What is not covered

This search ends at the epoch's first barrier. Later commits of direct connections have [a check of their own](direct-connections.md).

## Starting repeatable read afresh

A repeatable-read transaction whose client had seen only `BEGIN` and `SET` was started again, since that client knows nothing of a snapshot. The cut tests then saw its first `INSERT` on two connections.
P4 says that such transactions are never replayed, so this was taken out. The acknowledgement of a block that has only read stays.
