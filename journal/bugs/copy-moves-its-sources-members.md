# A copy of a cluster changed the addresses in its source's record

Status: fixed
Cases: none

**Found by** the developers, by reading. It takes the same `etcd.cluster` in the same outside etcd.

**Cause.** A member may move, and is known only by its name.

**Fix.** `store/presence.go`. With an outside etcd each agent holds a key for its name under a lease of 5 s, and changes its address in the record only once it has that key. One that finds it held for 15 s says why, and stays out until it is restarted.

**Turned down.** Asking at the old address, which a firewall between the two defeats.

**Cost.** A node that moves waits up to 5 s. One more key and lease for each node.

**Left.** A copy that starts while the original's agent is down, or runs commit 3599dc4, is a move for all that anything can tell. An etcd user with rights to the record alone gets no check.

**Test.** `TestAMemberMovesOnlyOnceItsAgentHasEnded`.
