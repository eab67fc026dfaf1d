# The gate's death dropped every failover slot

Status: fixed
Cases: `TestAServerThatDiesWithItsGateUnlistsNoSlot`

**Found by** a tester, a model. Under load, 2 of 34 kills of the primary's gate left the next primary with no slot.

**Cause.** A server with no gate cannot hold consumers back, so its agent unlists the slots. A postmaster that is dying with its gate is an orphan, and passed for such a server.

**Fix.** The agent notes whether the instance had a gate when it first saw it. One that has lost it is dying, and its listing is left alone.

**Test.** Its postmaster is started without the signal that would kill it, so the race is certain. To hold it at its exit by `ptrace` failed under load, probably since each of the gate's threads that ends can send that signal again.
