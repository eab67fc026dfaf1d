# A standby of two nodes that came back with an old, diverged disk never healed

Status: fixed
Cases: seed 2181 of `TestPromisesHoldInEverySchedule` in `internal/cluster`

**Found by** that simulation in CI, once [the gate](../data-gate.md) and the new rules for restarts had both come in. No release had this.

**Cause.** The gate wants a majority without the node, and two nodes have none. So the standby kept its old data, and every commit waited for it.

**Fix.** Of two nodes, the standby must have flushed the barrier of an epoch that is open. If its log ends before that epoch, its disk has gone back in time, and it is treated like an empty one. It costs nothing.

**Test.** That seed.
