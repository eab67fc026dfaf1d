# A driver that prepares and then executes could wait twice

Status: fixed
Cases: `freeze-standbys` in `TestPromisesHoldUnderFaults`

**Found by** a run of CI, in which two statements waited 10.3 and 10.4 s. It was a known issue, but thought to need overload.

**Cause.** The limit of P7 was on each request, and lib/pq and pgx send two for a statement. With the standbys frozen, commits took every backend, and a Parse queued.
After a second the proxy dropped the replicas, and their share gave it a backend. The Execute that followed had 9.5 s of its own.
We read this from the proxy's log, whose last refusals came a second after the rest.

**Fix.** A request that runs nothing and succeeds leaves its wait to the next, if that comes within a second.

**Cost.** Under overload, or after a long failover, such an Execute can be refused where it would have been served late.

**Test.** `TestTheWaitToPrepareCountsTowardsTheWaitToExecute` and `TestARefusedPrepareIsHeldAgainWhenItIsRepeated` in `internal/relay`.
