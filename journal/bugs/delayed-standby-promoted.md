# A delayed standby applied everything at a failover

Status: fixed
Cases: `delayed_standby_promoted`, K4

**Found by** a review of commit 3599dc4. The standby lost its delay, and could be promoted.

**Cause.** A voter must replay all of its log before an election.

**Fix.** The primary [takes a delayed standby's vote away](../server-settings.md#delayed-standbys), so it no longer counts towards a quorum. Three nodes always keep their votes, and `holdfast check` reports a delay on one of them as an error.

**Test.** `TestADelayedStandbyKeepsItsDelayOrIsReported` in `internal/agent`, and `TestADelayedStandbyTakesNoPartInAFailover` in `internal/cluster`.
