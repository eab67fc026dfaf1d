# A direct setval goes unnoticed if the sequence catches up at once

Status: open
Cases: `direct_setval_then_bulk_draw`

**Found by** a model, while it fixed [the other forms](value-shown-under-a-void-reservation.md). A direct connection set a reserved sequence from 40 back to 1. With replication stalled, a block drew 90 values in one statement. After the failover another client got 66.

**Cause.** The proxy's reading, 91, was within the span of its anchor, 40. The winner had the sequence at 1, and moved it on by 64.

**Built, and not enough.** A reading behind the anchor drops it, which catches this whenever a proxy draws before the sequence has caught up. The file number catches a restart, but `setval` keeps the file. The announcement needs a proxy.

**Why it stays.** `setval` fires no event trigger, writes no catalog, and has the same WAL record as `nextval`. [The other ideas](../sequence-seal.md#a-sequence-that-is-set-back) were only argued.
Holding every reply for the quorum would close it, at 0.56 of the speed.

**Test.** An expected failure in `test/known`.
