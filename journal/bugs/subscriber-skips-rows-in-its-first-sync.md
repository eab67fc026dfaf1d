# A subscriber lacked rows after a failover in a table's first synchronization

Status: fixed
Cases: `subscriber_skips_rows_in_its_first_sync`

**Found by** CI, once, in `TestTransactionsArriveWholeThroughFailovers`. A PostgreSQL 18 subscriber of the cluster silently lacked seven transactions. The three other consumers had all.

**How it showed.** The primary crashed while the table's worker was catching up after its copy, at 0/CC60D0. The apply worker had passed over the table's rows, and confirmed 0/CCC728.
Both started again, the table's worker first. The new primary had both slots at or before those positions, but the table's worker ended its stream within 2 ms. The missing rows were committed between the two.

**Cause**, from the logs and `tablesync.c`. The apply worker tells the table's worker to catch up to its own position. Having applied nothing, it had started from 0/0, so that position was behind what it had confirmed.
The bug is PostgreSQL's own: it shows between two plain servers, and a break of the apply worker's connection is enough.

**Fix.** `proxy/streamstart.go`. A sender begins with a keepalive that has the slot's confirmed position, and the apply worker reads all that has come before it attends to its tables.
It goes wrong only in the moment between `CopyBothResponse` and that keepalive. So a proxy holds the one back, and sends both in one write.

**Cost.** A stream begins that moment later.

**Limit.** A subscriber that connects straight to a server has PostgreSQL's bug.

**Test.** The test's first crash fell there by chance. It still can.

[The case](../../test/known/fixed/subscriber_skips_rows_in_its_first_sync.py) forces the loss without a failover, by ending the apply worker's sender. Each failure left the table ready with rows 1, 2 and 5 of five.

| Publisher | Runs that lost rows before the fix |
|---|---|
| The cluster, through a proxy | 9 of 9 |
| The same, with no sender ended | 0 of 3 |
| Plain PostgreSQL 18.6 | 3 of 3 |
| Plain PostgreSQL 15.20, with a subscriber of that version | 3 of 3 |

Those runs had a relay that cut the bytes behind `CopyBothResponse`, and delayed the rest by 1 s. No publisher can defeat that, and no network divides a write of 31 bytes.
The relay now delays the next packet, with which commit e453cbd lost rows in 1 run of 3. With no delay, 5 of 17 did. `TestAStreamBeginsTogetherWithItsFirstMessage` tries every size of packet.
