# A standby without a vote that took no connections was never rebuilt

Status: fixed
Cases: none

**Found by** the developers, by reading.

**Cause.** A delayed standby is not rebuilt, and only a query could tell that one had no delay. A server that is too far behind to open never answers one.

**Fix.** When it settles such a server, the agent has `postgres -C` read the delay from the files. It costs nothing otherwise.

**Tests.** `TestAClosedStandbyWithoutAVoteIsRebuiltUnlessItIsDelayed` and `TestClosedStandbysStillElectAndFollow`.
