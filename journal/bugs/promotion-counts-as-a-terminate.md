# A promotion counts as a direct terminate

Status: open
Cases: `worker_dies_after_a_failover`

**Found by** a tester of the fixes, a model, with the checker of clients' records. A worker died 8 s after a failover, and four requests of which it had seen no reply got 40001. They had no effect.
The case showed it in 4 of 5 runs, on PostgreSQL 15 and 18. Commit e453cbd passes it.

**Cause.** Before a promotion the agent terminates the standby's readers. The server counts those, and the agent takes only its signals for proxies off that count.
So for 18 s [the rule after a direct terminate](facts-that-die-with-a-worker.md) applies.

**Fix.** None has been tried. The agent would have to take these off too, without hiding a direct terminate that comes just after the promotion.

**Test.** The case is an expected failure in `test/known`.
