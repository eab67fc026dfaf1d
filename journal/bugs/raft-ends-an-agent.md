# Raft can end an agent after an old disk has come back

Status: open
Cases: none

**Found by** the tester of disks, a model, in some runs of `old_disk_leaves_etcd_three_ways`. No commit was lost.

**Cause.** When [the members' logs have parted](etcd-member-parts-from-leader.md), the leader's Raft can panic with "need non-empty snapshot". That is in a goroutine of etcd's own, so the agent cannot catch it. Its supervisor has to start it again.

**Not tried.** It would take etcd in a process of its own.

**Test.** None. It showed only now and then, and was not forced.
