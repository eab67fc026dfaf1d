# Raft could end an agent after an old disk had come back

Status: fixed
Cases: none

**Found by** the tester of disks, a model, in some runs of `old_disk_leaves_etcd_three_ways`. No commit was lost.

**Cause.** When [the members' logs have parted](etcd-member-parts-from-leader.md), one can have committed beyond the end of the leader's log. The leader then sends it a snapshot, and Raft panics with "need non-empty snapshot" if there is none.
etcd takes its first after 100 entries, which a cluster with few failovers never reaches. The panic is in a goroutine of etcd's own, so the agent cannot catch it.

**Fix.** A leader with fewer entries logs requests that change nothing until it has enough. The member ignores the snapshot, and joins anew as any whose log has parted.

**Wrong guess.** That it would take etcd in a process of its own.

**Turned down.** A lower `SnapshotCount` would put flushes into failovers for good. `ForceSnapshot` cannot be called safely from outside etcd.

**Cost.** 100 entries, once. A disk from before them is exposed for the moment that they take.

**Test.** `TestALeaderOutlivesAMemberThatHasCommittedBeyondItsLog` in `internal/agent/store`, which ended with that panic before the fix.
