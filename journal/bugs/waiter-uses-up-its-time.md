# A waiter for an advisory lock used up its 9.5 s over many failovers

Status: no bug

**Found by** "ten crashes" of `TestHoldersAndListenersWithTheDefaults`, with two clusters on three cores. Each failover took about 1 s, and at the ninth the waiter got 57P03. It can also be 08007.

**Cause.** All of a request's waits for a primary count towards one limit. A standby leader waits in one `pg_advisory_lock` for months, so it was refused after a moment of an ordinary failover.

**The fix that was taken back.** When such a request loses its backend, its earlier waits are forgotten, if it has waited for the lock for 5 s in all, and for 1 s on that primary. Each outage still has the limit.

**Wrong guess.** The first attempt did so for any long statement. But those end with 40001 once two servers have crashed under them, so only a lock's waiter needs it.

**Why it was taken back.** P7 gives each request 10 s, and this gave one request 10 s for each promotion. The waiter is refused again once its outages add up to the limit, and has to ask anew.

**Test.** `TestAWaiterForAnAdvisoryLockHasOneLimitForAllOutages`. "Ten crashes" accepts that refusal only after outages of 9 s.
