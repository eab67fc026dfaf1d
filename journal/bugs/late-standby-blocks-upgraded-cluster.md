# A standby's old agent kept an upgraded cluster from opening

Status: fixed
Cases: `late_standby_blocks_upgraded_cluster`

Found by a tester, a model.

**How it showed.** A node that was down during the upgrade came back with its old files. The upgraded node then refused its own database, even after that node had done its step.

**Cause.** A cluster that has not opened takes any node's record, and took the old cluster's.

**Fix.** An agent reads the old cluster's identity from the state that the upgrade set aside, and ignores that cluster's messages and etcd members. It waits for such a node as for a silent one.

**Test.** The case.
