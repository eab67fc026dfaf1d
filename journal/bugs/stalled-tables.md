# A primary whose tables' disk had stalled was not replaced

Status: fixed
Cases: D31

**Found by** the developers, by reading.

**Cause.** [Only the log's progress was watched](../stalled-primary.md).

**Fix.** Every 2 s each agent already flushes a stamp in each tablespace, and now a file of the data directory too. If that has not returned for 30 failure timeouts, the primary reports a stall. Only standbys whose own has returned are fit to take over.

**Cost.** One flush every 2 s. The limit is ten times the log's, since a checkpoint can keep a sound disk busy for seconds, so clients are refused for a while first.

**Test.** `TestAPrimaryWhoseTablesStallIsReplacedUnlessEverybodysDo`, in the simulation. No real device was stalled.
