# A deferred trigger turned off the wait for the standbys

Status: fixed
Cases: `deferred_trigger_commit_seen_early`

**Found by** the tester of commits, a model. Another session was shown a row that a failover then lost.

**Cause.** The trigger ran after the marker had restored `synchronous_commit`.

**Fix.** Deferred triggers run ahead of the marker, and the fleet holds replies while one may set it. [The journal of cut waits](../cut-waits.md) has the costs.

**Test.** `TestNoCommitIsShownWhoseWaitWasCutShort` in `test/commit`.
