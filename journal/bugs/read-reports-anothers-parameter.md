# After a failover, a read's client can be told another session's parameter

Status: open
Cases: none

**Found by** the relay's simulation, beyond the seeds that CI runs. It has not been seen on a real cluster. On e453cbd:

    go test ./internal/relay/simulation -schedules 600 -run 'EveryKindOfTraffic/^1117$' -trace-wire

That seed now plays another schedule and passes, which proves no fix.

**How it shows.** A failover interrupts a read, which runs again on a backend with another session's work queued behind it. Its rows are right.
But its client then gets a ParameterStatus with the `application_name` that was set there for the other session. Its next request puts that right. Other reported parameters take the same path.

**Cause.** Not found. `noteParameters` takes what the backend has last reported, and `fixParameters` should have kept the earlier values, so those are the suspects.

**Not tried.** No fix, and there is no test that shows it.
