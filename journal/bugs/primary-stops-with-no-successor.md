# A primary stopped although no other could be elected

Status: fixed
Cases: `switchover_beside_a_dying_standby`, `pause_beside_unstartable_standby`, `pause_without_etcd_stops_cluster`, `switchover_to_a_full_disk`

Found by a reviewer of the code, a model.

**How it showed.** Two healthy nodes of three served nothing until the third returned: after a switchover during which that one died, or a pause of 1.5 s of the primary's server while that one's could not start.

**Cause.** A primary that stops its server votes as a restarted node. Each reason to stop had its own guess at whether an election would then succeed. The switchover's came before the drain,
the pause's took a standby that followed nobody for trusted, a failed change of the quorum had none, and only the switchover asked etcd.

**Fix.** Each standby reports its own ballot, and one that cannot write its settings counts as absent. For any of those reasons the primary gives notice, and stops only once the standbys that have answered since then, and etcd, pass the election's own test. A failed change of the quorum is tried again meanwhile.

**Cost.** A round trip to the standbys and a read of etcd before the stop. A sick primary is waited for while nobody could replace it.

**Limit.** A standby that dies between that answer and its vote still leaves the cluster waiting.

**Test.** `TestNoPrimaryStopsOfItsOwnAccordUnlessAnotherCanBeElected`.
