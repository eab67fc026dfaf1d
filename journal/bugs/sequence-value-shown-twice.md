# Two clients were shown the same sequence value

Status: fixed
Cases: `sequence_value_shown_twice`, K9

**Found by** a review of commit 3599dc4. With replication stalled, an open transaction drew a value, and after the failover another client drew the same.

**Cause.** `nextval` is logged, but nothing waits for that record before the commit, so the winner had never heard of the draw.

**Fix.** A reply that may show a value waits for the quorum, unless a reservation makes every later primary skip it. A seldom used sequence pays a wait at each shown draw, no such draw is answered while the standbys stall,
and a failover leaves a gap. [The seal](../sequence-seal.md) has the figures, and the first fix, which left 25 ms open. A value from a request that rolls back [is still not covered](rolled-back-value-issued-again.md).

**Test.** `TestTheSealMovesReservedSequencesOn` and `TestAReservationOutlastsItsProxyAndTwoFailovers` in `internal/control`, and `TestShownValuesAreNotIssuedAgain` in `test/patroni`.
