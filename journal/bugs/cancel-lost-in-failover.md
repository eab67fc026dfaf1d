# A cancelled write was started afresh after a failover

Status: fixed
Cases: `cancel_lost_in_failover`

**Found by** the tester of the clients, a model. The write ran its full time on the new primary, and committed.

**Cause.** The cancel went to a dead backend, or was dropped while the request waited for a primary or a verdict.

**Fix.** It is kept for the whole request. Work that did not commit gets 57014 in place of a replay, and a statement that has yet to be sent is refused. A cancel that meets a failover can cost the whole block, savepoints included.

**Test.** `TestACancelledWriteIsNotStartedAfresh` and `TestAWriteThatIsCancelledAtTheGateIsNotSent` in `internal/relay`.
