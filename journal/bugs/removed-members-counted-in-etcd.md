# A cluster that had shrunk threw its etcd data away

Status: fixed
Cases: `shrunk_cluster_discards_etcd`

**Found by** the tester of disks, a model. Three of five nodes had been removed, and their agents still ran. After a restart of 2 s, the other two had no etcd and no primary, for good.

**Cause.** A member counted all that its configuration lists. The removed ones said that they had no data, so most seemed to have lost theirs. etcd was founded again with all five, of which three never start.

**Fix.** Members that the newest record lists as removed count for nothing: not for that decision, the founding, or the comparison of states.

**Test.** `TestRemovedMembersThatStillAnswerDoNotCount` in `internal/agent/store`.
