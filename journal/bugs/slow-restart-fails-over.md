# An agent's slow restart cost its server the primary's role

Status: fixed

**How it showed.** On a machine with a load of over 100, `TestRollingUpgradeFailsNoTransaction` had a failover, and a connection closed with no error.

**Cause.** The standbys took an agent's restart for silence, and gave it only `failure_timeout`.
With 0.9 to 2 s of sleep ahead of each restart, the test failed so in four runs of four, each time for one connection. In the run that labelled them, that was its own direct
connection to the primary, which ends when a replaced primary is killed. No client of a proxy saw an error.

**Fix.** The agent says in its last heartbeats that it restarts, and waits until a quorum has answered one. The standbys then wait 5 s, unless the server's port refuses connections too.
The new agent gives its server as long for the first answer. The lease is unchanged, so nothing is served meanwhile. An agent of 72a1acf neither says this nor heeds it.

**Test.** `TestASlowRestartOfItsAgentLeavesThePrimaryInPlace` in `test/operate`, and `TestAShortTimeoutHastensOnlyTheEndOfASilentHost` in `internal/cluster`.
