# A terminated write was replayed after any lapse of the lease

Status: fixed
Cases: `terminate_undone_after_pause`, `idle_timeout_while_sealing`

**Found by** the tester who checked a record of requests, a model. After an agent's pause of 0.45 s, a terminated DELETE committed. Another tester saw a client that waited for the proxy ended as idle.

**Cause.** The proxy guessed that a FATAL after a lapse came from an agent that had given it up. It also excused an idle timeout in only one of its own waits.

**Fix.** The verdict says whether the agent ended that backend, and the guess is gone. An idle timeout is excused in a wait for the primary or for a seal too. If an agent restarts between ending a backend and the verdict, the session gets 57P01.

**Test.** `TestATerminatedWriteStaysTerminatedAfterALapseOfTheLease` and `TestAClientThatWaitsForTheProxyIsNotEndedAsIdle` in `internal/relay`.
