# A long queue and a slow quorum passed for an outage

Status: fixed
Cases: none; seed 1232 of `TestPromisesHoldForEveryKindOfTraffic`

**Found by** the relay's simulation, beyond the seeds that CI runs (`-first-seed 600 -schedules 500`). A request got 57P03 with no fault.

**Cause.** It had waited 9.5 s for a pin. Its earlier replies were then held for the quorum, with the 250 ms that are always left, and that was too little. Every hold that ran out was called an outage.

**Fix.** It gets 53300 if a primary serves and the queues have used all of its time. That costs nothing.

**Test.** That seed fails without the fix and passes with it. No test in CI forces the case.
