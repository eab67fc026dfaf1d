# A test in front of Patroni failed now and then

Status: fixed
Cases: K34, D56

**Found by** CI, where the forced-failover test once waited 90 s for a diverged standby.

**Cause.** A race in Patroni 3.0.2, which [decides against a rewind](../rare-failures.md#a-rewind-that-patroni-skips) from a stale position. Forcing that order showed it in 6 of 6 tries. The one failure of D56 left no output, so it may have had another cause.

**Fix.** The test runs a checkpoint on that standby before it kills it, so that Patroni sees a position past the fork. Holdfast never served reads from the stuck node.

**Test.** `TestForcedFailoverServesNobodyUntilTheLossIsAccepted` in `test/patroni`.
