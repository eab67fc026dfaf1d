# Three nodes have no primary while a standby's disk is stalled

Status: open
Cases: `stalled_standby_leaves_no_primary`

**Found by** a tester, a model. With the disk under a standby's `agent.dir` frozen, the primary's server was killed. There was no primary until the disk thawed.

**Cause.** Probably that standby cannot store a vote, and the two others are no proof that they have every commit, as one has restarted. That was not confirmed, and no fix was tried.
