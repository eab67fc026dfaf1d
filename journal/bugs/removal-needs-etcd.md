# Of two nodes that both embed etcd, a dead one cannot be removed

Status: fixed
Cases: `dead_node_of_two_not_removed`

**Found** as a lead without a case, which a fixer, a model, reproduced. The manual said that `holdfast member remove` works whether the node is up or not. It failed with "etcd: context deadline exceeded".

**Cause.** A removal is a change of the record, and etcd has no majority. It works if only the survivor embeds etcd, as in a cluster that `holdfast up` starts with two nodes.

**Fix**, proposed by a reviewer of the tests, a model. The standby of two can open no epoch without the primary. So at the operator's command, the primary of an open epoch that does not hear its only standby starts its etcd member again as the only one, and then removes the standby as usual.

**Wrong guess.** That start drops the entries that the member does not know to be committed. One could be the standby's claim of an epoch, and its record would then outrank the primary's when it returned. So the member reads its own log first, and does not stand alone if there is such an entry.

A member that is still a learner does not stand alone either, since the other commits without it. A reader of the code, a model, found that it could.

**Limit.** The command still fails then, and if the primary's server has restarted since the standby died. The manual names the two ways out.

**Tests.** The case, `TestAMemberWithAnUndecidedEntryDoesNotStandAlone` and `TestALearnerDoesNotStandAlone`.
