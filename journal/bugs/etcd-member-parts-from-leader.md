# After an old disk had come back, the loss of one node stopped failovers

Status: fixed
Cases: `old_disk_splits_etcd`

**Found by** the tester who records load under faults, a model. The cluster looked whole, and when the primary lost power, etcd did not answer.

**Cause.** The restored node's etcd member and the former primary's were a majority, and committed other entries in the places of those that the restored one had forgotten.
The third member had committed the first ones, which Raft never takes back. It accepted no entry again, and since it had a leader, its agent was content.

**Fix.** After each change of leader, a member compares what it has applied with the leader's, through the agents. One that stands still and apart for five looks, a second from each other, leaves and joins anew.
That also covers a member that has skipped entries and gone on from another state.

**A wrong guess.** The test first passed without the fix. Both logs had as many writes, so the states met again by chance.

**Cost.** For those 5 s the cluster cannot lose another node. A member whose etcd port alone is cut off for that long is replaced too.

**Test.** `TestAMemberWhoseLogHasPartedFromTheLeadersJoinsAnew` in `internal/agent/store`.
