# A sequence value from a request that rolled back is issued again

Status: open
Cases: `rolled_back_value_issued_again`

**Found by** the developers, and since reproduced. With replication stalled, `BEGIN; SELECT nextval('ids'); ROLLBACK` gave 1, and after the failover so did another client's draw.

**Cause.** [The seal](../sequence-seal.md#what-it-does-not-cover) reads the sequence behind the statement, in its transaction. A request that fails or rolls back leaves no such reading.

**Not tried.** Such a reply could wait until the quorum has the log of that moment, as one from an unreserved sequence does.

**Test.** An expected failure in `test/known`.
