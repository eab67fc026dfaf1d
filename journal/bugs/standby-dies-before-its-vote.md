# A standby dies between its last answer and its vote

Status: fixed
Cases: `standby_dies_before_its_vote`

Found by the developers.

**How it shows.** After a switchover, two healthy nodes of three serve nothing until the third returns.

**Cause.** The primary [asks first](primary-stops-with-no-successor.md), but votes as a restarted node once its server has stopped. The case pauses the standby's postmaster to widen that moment.

**Fix.** A restarted node counts for less because its disk may be old. So the agent keeps in memory a digest of the segments' names, sizes and times as it left them. If the next start finds the same, and the log reaches as far as the primary had flushed,
a primary that stopped after giving notice votes as a trusted node. It does so only 5 s after the stop, so that no ordinary election changes.

**Wrong guess.** `LogWhole` looked like that proof, but only an agent that is ending leaves its note.

**Cost.** A listing of `pg_wal` beside each stop, and another before the start.

**Limit.** The built-in database gives no such proof, nor does an agent that has restarted.

**Tests.** The case, and `TestALogThatHasChangedSinceTheStopIsNotUntouched`. The simulation does not model it.
