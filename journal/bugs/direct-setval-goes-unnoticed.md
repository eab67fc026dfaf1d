# A direct setval went unnoticed if the sequence caught up at once

Status: fixed
Cases: `direct_setval_then_bulk_draw`

**Found by** a model, while it fixed [the other forms](value-shown-under-a-void-reservation.md). A direct connection set a reserved sequence from 40 back to 1. With replication stalled, a block drew 90 values in one statement. After the failover another client got 66.

**Cause.** The proxy's reading, 91, was within the span of its anchor, 40. The winner had the sequence at 1, and moved it on by 64.

**Built, and not enough.** A reading behind the anchor drops it, which catches this whenever a proxy draws before the sequence has caught up. The file number catches a restart, but `setval` keeps the file. The announcement needs a proxy.

**Fix.** `setval` fires no event trigger, writes no catalog, and has the same WAL record as `nextval`, so we stopped trying to notice it.
A reservation now names [a floor](../sequence-seal.md#the-floor), a proxy shows only values within the span of that floor, and a winner that is behind it goes there first.

**Test.** `TestTheSealTakesASequenceThatWasSetBackToItsFloor` in `internal/control`, and the shown values of `TestReplaysAcrossTheFleet` in `test/faults`, also with the proxy paused.
