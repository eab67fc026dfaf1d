# A crashed primary's files

## The problem

A node was judged by its log alone: if that was a prefix of the history, it followed. Two things make a former primary's files wrong under such a log.

- PostgreSQL makes a relation's files before it flushes their records, the one that reserves the OIDs included. The next primary [issues the same number again](bugs/leftover-file-spoils-new-table.md).
- A `pg_wal` on a volume of its own can [come back older than the tables](bugs/log-disk-loses-last-second.md). A lost truncation shows in no page.

Every former primary has crashed, since a switchover kills the server too.

## Options

| Way | Verdict |
|---|---|
| Rewind every former primary | Right by construction. But a rewind needs [leave](data-gate.md), which a cluster of two never gives, so each switchover there would copy the whole database aside while commits wait. Argued |
| Delete the files beyond the log's last reserved OID | Needs no peer, but deletes on a guess after a wraparound, and does nothing for a truncation. Argued |
| Compare once it has caught up | Replay has reused the number by then. Argued |
| Demand equal sizes | A primary extends files without a record, and the peer has moved on. Nearly every comparison would fail. Argued |
| **Compare without changing anything, and rewind on a difference** | Built. A false alarm costs a rewind, and nothing else |

## The comparison

The sizes are noted in `holdfast.crashed` before the first start. Taking them afterwards would not do: replay of one late page fills a file that was cut with zeros.
The note lies in the data directory, so that it stays with the files when a kept database is put back.

| Found | It differs if |
|---|---|
| An init fork on one side only | The node has it, or has the relation without it |
| A file that only the node has | It is not empty |
| A longer file on the node | The rest is not all zeros |
| A longer file on the peer | A page of the rest is from before the node's checkpoint, so that replay would not bring it. Only 8 bytes of each are read |
| A page from beyond the log's end, in a file that changed lately | It is beyond the fork |

A page that is zero on the peer's disk may be an old one in its buffers. That counts as a difference unless the peer's checkpoint is as late as the node's.
A standby's restartpoint usually lags, so a former primary of a busy cluster is usually rewound, also after a switchover. Before the epoch has opened a rewind is dear, so the primary is then asked for a checkpoint instead.

Comparing all contents where `pg_wal` has its own volume would make each rejoin grow with the data. A page that an old log has lost was written after that log, so the files that changed since are read, on the node alone, as before.

## Elections

Such a node votes with its log. Another voter fetches that and wins, as it does for settings. The node wins only if nobody can fetch it and no quorum does without it, or if it is alone, so a cluster in which every node crashed comes back.
Leftover files harm no winner, which checks new numbers against its own files.

**A regression.** An agent stops its server as a crash would, so at first a planned stop and start of the whole cluster always moved the primary, and dropped its logical slots. A tester found that (`restart_drops_logical_slot`).
The agent now leaves a digest of the segments' names and times in the data directory, which the next start uses up. A primary whose log matches it may win. If another does, it is compared as before.
It also wins a tie, which under commit 72a1acf went to the first name (`planned_stop_moves_primary`).
A clean shutdown would have been simpler, but it waits for the standbys' senders, and ends the waits of commits that they lack. The test is `TestAPlannedStopKeepsThePrimaryAndItsLogicalSlots`.

## What it did not replace

The reading of pages before a vote stays. It is all that keeps a node with lost pages from winning when its log cannot be fetched, and only it shows that a longer log may be passed over.

## What is left

A winner is not compared. It [finds a lost truncation by itself](bugs/old-log-wins-alone.md), and is then refused. One by `VACUUM` that leaves some pages is found only if the server had its gate, and the data directory is not as old as the log.
A crashed primary [that has slots](bugs/power-loss-drops-logical-slot.md) is not passed over if its log shares a file system with its tables.
