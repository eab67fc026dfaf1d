# A promotion counts as a direct terminate

Status: fixed
Cases: `worker_dies_after_a_failover`

**Found by** a tester of the fixes, a model, with the checker of clients' records. A worker died 8 s after a failover, and four requests of which it had seen no reply got 40001. They had no effect.
The case showed it in 4 of 5 runs, on PostgreSQL 15 and 18. Commit e453cbd passes it.

**Cause.** Before a promotion the agent terminates the standby's readers. The server counts those, and the agent takes only its signals for proxies off that count.
So for 18 s [the rule after a direct terminate](facts-that-die-with-a-worker.md) applies.

**Attempts that failed.** The agent would have to take these off too, without hiding a direct terminate that comes just after the promotion.

- A look at the counts just before `pg_promote` passed the case in 2 of 6 runs. A busy standby's readers exit up to 80 ms after the signal, when it is already primary.
- Waiting up to 100 ms for their processes to end used all of that in every loaded failover that was traced, and passed 6 of 9.
- [Taking off each signalled reader that was seen to leave](../../experiments/promotion-terminates) passed 8 of 8, and 8 of 12 on starved cores. It was reverted: a tester, a model, showed that a reader which a dead
  worker's sweep has also fenced is taken off twice. The spare one hid an operator's terminate, and a terminated `DELETE` ran again. `pg_stat_reset()` did the same. A needless 40001 is the lesser harm.

**Closed by [the door](../one-door.md).** Behind the default rules the count is not asked. Where `agent.hba` admits others, it is asked only about a backend that the agent did not find alive.
