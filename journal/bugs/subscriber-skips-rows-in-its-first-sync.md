# A subscriber lacks rows after a failover in a table's first synchronization

Status: open

**Found by** CI, once, in `TestTransactionsArriveWholeThroughFailovers`. A PostgreSQL 18 subscriber of the cluster silently lacked seven transactions. The three other consumers had all.

**How it showed.** The primary crashed while the table's worker was catching up after its copy, at 0/CC60D0. The apply worker had passed over the table's rows, and confirmed 0/CCC728.
Both started again, the table's worker first. The new primary had both slots at or before those positions, but the table's worker ended its stream within 2 ms. The missing rows were committed between the two.

**Cause**, from the logs and `tablesync.c`. The apply worker tells the table's worker to catch up to its own position. Having applied nothing, it had started from 0/0, so that position was behind what it had confirmed.
If so, any break of both connections can do it, with any publisher.

**Fix.** None has been tried. Compare a table whose first synchronization has met a failover with its source, or subscribe to it anew.

**Test.** The test's first crash fell there by chance. It now waits for the end of that synchronization, which [narrows it](../loosened-tests.md).
