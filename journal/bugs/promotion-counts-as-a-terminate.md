# A promotion counts as a direct terminate

Status: partly fixed
Cases: `worker_dies_after_a_failover` (open)

**Found by** a tester of the fixes, a model, with the checker of clients' records. A worker died 8 s after a failover, and four requests of which it had seen no reply got 40001. They had no effect.
The case showed it in 4 of 5 runs, on PostgreSQL 15 and 18. Commit e453cbd passes it.

**Cause.** Before a promotion the agent terminates the standby's readers. The server counts those, and the agent took only its signals for proxies off that count.
So for 18 s [the rule after a direct terminate](facts-that-die-with-a-worker.md) applied.

**Fix.** Just before `pg_promote` the agent looks at the counts. Two rules take readers off, and neither can hide a direct terminate.

- A rise between two looks at one run of a server that is still in recovery was no write's. One look is not enough, since a primary's counts outlast a clean restart.
- A signalled reader that is still in its transaction after a look has not been counted. It is taken off the next look only if it had left `pg_stat_activity` before that, and so has been counted.

A reader that is between those two states is looked at again until it has gone.

**Attempts that failed.** The first rule alone passed the case in 2 of 6 runs, since a busy standby's readers exit up to 80 ms after the signal, when it is already primary.
Waiting for their processes to end took the whole 100 ms in every loaded failover that was traced, and passed 6 of 9.

**Limit.** The promotion waits no longer than 100 ms, and what is not taken off by then can count as before. So does a reader that is in the middle of its exit at a later look.
The case passed 8 of 8 runs on three cores, and 8 of 12 when three clusters shared those. The causes of these four failures were not traced.

**Cost.** One query before a promotion, and at least four if it has ended readers, for at most 100 ms together. One more query every 5 s on a standby.

**Test.** `TestTheReadersThatAFailoverEndsDoNotCountAsTerminates`. `TestATerminateDoesNotPassForThatOfAReaderWhichHasYetToExit` and
`TestAPrimarysTerminateCountsAfterItsRestartAsAStandby` show that no other is hidden. The case depends on the load, and stays an expected failure.
