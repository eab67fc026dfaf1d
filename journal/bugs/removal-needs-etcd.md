# Of two nodes that both embed etcd, a dead one cannot be removed

Status: open
Cases: `dead_node_of_two_not_removed`

**Found** as a lead without a case, which a fixer, a model, reproduced. The manual said that `holdfast member remove` works whether the node is up or not. It failed with "etcd: context deadline exceeded".

**Cause.** A removal is a change of the record, and etcd has no majority. It works if only the survivor embeds etcd, as in a cluster that `holdfast up` starts with two nodes.

**Not tried.** The survivor would have to found etcd again by itself. It cannot tell a dead node from one that is cut off, on which the same command might be run.
The manual now names the condition, and the two ways out.

**Test.** An expected failure in `test/known`.

**Reviewed** by a reviewer of the tests, a model. Not shown to be impossible. The two nodes are not alike, since the standby cannot be promoted without the primary's vote in etcd. Left to try: let only the recorded primary found etcd again, at the operator's command.
