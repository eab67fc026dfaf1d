# A switchover that met a long transaction was an outage

Status: fixed
Cases: `switchover_with_long_transaction`, K30

**Found by** a review of the released product, by a model. Beside one open report, a writer stood still for 25 of 30 s, and the switchover was then refused.

**Cause.** Each attempt held traffic twice as long as the last, up to 5 s, with 0.5 s between them. No hold ends a transaction that outlasts them all.

**Fix.** One attempt may hold for 4 s, and the others for at most 0.3 s. A hold ends as soon as the transactions have, so one long attempt serves every case that the doubling did, up to 4 s.

**Cost.** Transactions that keep overlapping and take 4 to 5 s no longer let a switchover through. Nor do those of over 0.3 s, if a longer one used up the long attempt; the command must then be run again.

**Test.** `TestASwitchoverThatMeetsALongTransactionHoldsTrafficLongOnlyOnce` in `internal/agent` checks the schedule, and `TestSwitchover` the real thing.
