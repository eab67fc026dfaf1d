# A `LISTEN` got 57P03 before its own time was up

Status: fixed
Cases: none

**Found by** the tester of the core under load, a model. Two were refused after 8.8 s of an outage.

**Cause.** Listeners share one backend. When its wait for a primary ran out, all who were waiting for it got that error, however late they had come.

**Fix.** It is asked again for those who have time left.

**Test.** `TestAListenIsNotRefusedForTheWaitOfAnother` in `internal/relay`.
