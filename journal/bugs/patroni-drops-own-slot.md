# Under Patroni, agents that missed a switchover drop a slot that was made after it

Status: open
Cases: `patroni_drops_own_slot`

**Found by** a tester, a model. Commit 72a1acf kept the slot, and also [those that it should not have](logical-slot-skips-commits.md).

**Cause.** An agent drops the logical slots before it opens an epoch after another node's. It takes them all for older than the promotion, which they need not be if no agent ran meanwhile.

**Not attempted.** A slot does not record when it was made. Its `restart_lsn` is beyond the fork also if it was made on the standby, and its consumer has since moved it on, having skipped commits.
The consumer is told that its slot is gone, and the application's data is not touched.

**Test.** The case is an expected failure.
