# A second failover during a rewind threw the data directory away

Status: fixed
Cases: K6

**Found by** an earlier tester, a model. A rewind of seconds became a copy of everything.

**Cause.** Whoever found the marker of an unfinished rebuild emptied the directory.

**Fix.** The marker says how far the work had come, and [the rebuild goes on](../resumed-rebuilds.md) from there. That costs one flushed file before each stage.

**Test.** `TestInterruptedRewindGoesOnFromAnotherPrimary` in `internal/agent/postgres`.
