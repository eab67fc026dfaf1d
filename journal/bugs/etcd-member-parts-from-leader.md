# After an old disk had come back, the loss of one node stopped failovers

Status: fixed
Cases: `old_disk_splits_etcd`, `stalled_etcd_leader`, `old_disk_leaves_etcd_three_ways`

**Found by** the tester who records load under faults, a model. The cluster looked whole, and when the primary lost power, etcd did not answer.

**Cause.** The restored node's etcd member and the former primary's were a majority, and committed other entries in the places of those that the restored one had forgotten.
The third member had committed the first ones, which Raft never takes back. It accepted no entry again, and since it had a leader, its agent was content.

**Fix.** Every 5 s a member compares what it has applied with the others', through the agents. One that stands still, and apart from a majority under its own leader, for five looks, a second from each other, leaves and joins anew.
That also covers a member that has skipped entries and gone on from another state.

The tester of disks, a model, had the intact member win etcd's election. Then the two others stood still, alike, or all three differed, and nobody left.
So after eight looks a leader leaves too, if a majority under it is alike without it. And if all answer and no majority is alike, whoever stands apart from the leader leaves. If that is most, etcd is founded again from the agents' copies of the record.

**Wrong guesses.** The first fix compared with whoever said that it led. The tester of that fix, a model, stalled the leader's disk. It went on saying so, and all four sound members threw their data away.
The second asked for the same term, and missed the diverged member, since etcd reports the term of the last entry that it has applied.

The test first passed without the fix. Both logs had as many writes, so the states met again by chance.

**Cost.** For those 5 to 15 s the cluster cannot lose another node, and may have no etcd. A sound leader leaves too if its followers answer it for 8 s but apply nothing; they have its log, and it joins them again.

[Raft could end such a leader's agent](raft-ends-an-agent.md), which has a fix of its own.

**Tests.** `TestAMemberWhoseLogHasPartedFromTheLeadersJoinsAnew`, `TestOnlyAWorkingMajorityOutvotesAMember` and `TestSomebodyLeavesIfNoMajorityIsLikeTheLeader` in `internal/agent/store`.
