# Processes of release 0.1.0 could lose commits and notifications in a newer cluster

Status: fixed
Cases: D1, D7, D28

**Found by** the independent checker, and by reading. A server that 0.1.0 had started counted a reconnecting standby twice. Its agent knew nothing of commits that skip the standbys, and its proxy left a listener deaf after a failover.

**Cause.** Newer processes went on working beside them.

**Fix.** They no longer do. A standby waits for [its slot](../postgres-promotion.md#one-standby-that-counts-as-two), which such a server lacks, and another version of the protocol is refused. So those servers must be restarted, and the upgrade has [an order](../../CHANGELOG.md#upgrading-from-commit-3599dc4).

**Test.** `TestAStandbyWaitsForItsSlot` in `internal/agent/postgres`, and `TestAnotherVersionOfTheProtocolIsRefusedByName` in `internal/control/server`.
