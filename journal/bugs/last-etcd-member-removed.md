# Removing the only node that embeds etcd kept the cluster down

Status: fixed
Cases: `last_etcd_member_removed`

**Found by** the second tester of the cluster side, a model, in a run of random faults on two nodes. The removed node's agent panicked with "removed all voters", and the other never served after a restart. 3599dc4 has the same code.

**Cause.** A removal looked only at whether the rest could commit.

**Fix.** It is also refused if, by the configuration that the primary's agent was started with, no other member embeds etcd. After adding such a node, that agent must have read the new file.

**Test.** `TestTheLastNodeThatEmbedsEtcdIsNotRemoved` in `internal/agent`.
