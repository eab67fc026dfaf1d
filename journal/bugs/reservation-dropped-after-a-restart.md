# Under Patroni, a restart in place issued shown ids again

Status: fixed
Cases: `restart_in_place_reissues_sequence`

**Found by** a tester (a model). With Patroni's default timers, a crashed primary came back in place after 20 s, and about 80 of the 100 ids that a client had seen went to another.

**Cause.** The old epoch's seal lives until a new epoch opens, and dropped its lapsed reservation as soon as the server took writes. The rule that this record follows every draw in the log does not hold once a crash has lost the draws.

**Fix.** Reservations are changed only in the run of the server in which they were read. A run is known by its checkpointer's start, since the postmaster can survive a crash. It costs one query for each change.

**Test.** Those cases, in `test/known/fixed`.
