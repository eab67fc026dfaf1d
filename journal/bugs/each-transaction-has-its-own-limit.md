# A request of several transactions waited for over 10 s

Status: fixed
Cases: the checker's `over-10s-may-lock`

**Found by** [the checker](../checker.md#after-the-last-fixes), on seven nodes. Five requests took 10.5 to 14.0 s.

**Cause.** The proxy forgot a request's waits when one of its transactions ended. It also did not count the time in which a commit stood still without a lease, if that commit was answered in the end. A wait at the gate, or for `ALTER SYSTEM` to be passed on, began with the full limit.

**Fix.** They all count against the request. A transaction's waits of under 0.1 s in all are still forgotten, or a script of thousands of transactions in one Query would be refused on any busy pool.

**Cost.** A script whose transactions have waited for 9.5 s in all gets 08007 part of the way through.

**Test.** `TestTheTransactionsOfARequestShareItsTime` and `TestAScriptIsNotRefusedForManyBriefWaits` in `internal/relay`.
