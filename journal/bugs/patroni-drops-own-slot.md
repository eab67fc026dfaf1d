# Under Patroni, agents that missed a switchover dropped a slot that was made after it

Status: fixed
Cases: `patroni_drops_own_slot`

**Found by** a tester, a model. Commit 72a1acf kept the slot, and also [those that it should not have](logical-slot-skips-commits.md).

**Cause.** An agent took all logical slots for older than the promotion, which they need not be if no agent ran meanwhile.

**Fix.** A slot's positions cannot show that it is young, since a consumer moves them all beyond the fork. But its directory is as old as it is.
So a slot is kept if its `restart_lsn` is not before the fork, and `stat` says that its directory was born after the timeline's history file. That holds after a crash too.

**Left.** The slot is dropped as before if the file system keeps no times of birth, or the server has no GNU `stat`.
A permanent slot that is younger than the promotion is [retired](patroni-slot-skips-commits.md), since it looks the same as one that Patroni has made in place of a lost one.

**Test.** `TestLogicalSlotsOutliveAnUnseenSwitchoverButNoFailover` in `test/patroni`.
