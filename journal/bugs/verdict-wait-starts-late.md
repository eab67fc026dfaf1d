# The wait for a verdict began when the connection broke, not when the outage did

Status: fixed
Cases: `TestDrill` in `test/patroni`

**Found by** a run of CI on a busy machine. After the loss of a host, 8 statements were refused after 10.05 to 10.22 s. It looked like starvation.

**Cause.** The agent died at 24.21 s and the server at 24.65 s, within the lease. A session that lost its backend under a lease got 9.5 s from that moment.
Other waits move their deadline back to the outage's start once the lease has run out. The wait for a verdict did not. Commit 72a1acf has the same code.
The busy machine only put the two deaths far enough apart. With the server frozen 0.6 s before it was killed, the drill had 18 violations without the fix and none with it.

**Fix.** The wait for a verdict moves its deadline too.

**Cost.** Such a statement gives up as early as any other, which is up to a lease sooner than before.

**Test.** `TestTheWaitForAVerdictCountsFromTheStartOfTheOutage` in `internal/relay`.
