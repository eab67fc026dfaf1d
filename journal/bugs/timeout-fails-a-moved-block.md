# A block got 40001 with no failover, when a timeout hit its second run

Status: fixed
Cases: none

**Found by** [the checker](../checker.md#after-the-last-fixes), once in 266,557 transactions, just after a standby was killed. After `BEGIN; SET LOCAL transaction_isolation = ...`, an insert got 40001: its replay had given other results.

**Cause.** A build that logged each divergence met it once in 275,235 transactions. The block had moved to another backend, which runs it again. There its `SET LOCAL` got 57014, which differed from the first reply.
The checker gives some sessions a `statement_timeout` of 1 ms, and none of them sends a cancel at that point. The standby's death only adds load.

**Fix.** A second run that 57014 has cut short starts over, up to three times, unless its client has cancelled it or counts on a lock.

**Test.** `TestAReplayThatATimeoutCutsShortStartsOver` in `internal/relay`.
