# A read's client can be told another session's parameter

Status: fixed
Cases: none

**Found by** the relay's simulation, beyond the seeds that CI runs. It has not been seen on a real cluster. On e453cbd:

    go test ./internal/relay/simulation -schedules 600 -run 'EveryKindOfTraffic/^1117$' -trace-wire

That seed now plays another schedule.

**How it shows.** A failover interrupts a read, which runs again on a backend with another session's work queued behind it. Its rows are right.
But its client then gets a ParameterStatus with the `application_name` that was set there for the other session. Its next request puts that right. Other reported parameters take the same path.

**Cause.** The last reader of a stack sends the schema check for all. Here the session behind had left after its settings were sent, so the check was the first reader's, and came behind those.
`fixParameters` passed over a session that still awaited anything, so the check's ReadyForQuery took down the other's value. It needs no failover.

**Fix.** A read keeps its parameters once it has all its own replies and the report is for another's messages. That costs nothing.

**Test.** `TestAReadIsNotToldTheParameterOfOneThatHasLeftItsStack` sets up that state by hand. With the fix on e453cbd, the seed's clients get the same messages but for the wrong report and its correction.
