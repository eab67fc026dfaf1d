# A cancel that overtook its read was lost

Status: fixed
Cases: `TestALongReadThatWasTooEarlyIsCancelledOnItsReplica`

**Found by** CI on a loaded machine, where that test's cancelled read gave no answer in 20 s.

**Cause.** The client had waited until its read ran. But that run was too early, and the proxy had just sent the read again. A signal goes through the agent and the statement does not, and a server drops a signal that comes first.
The simulation shows the loss. That it is what happened in CI is inferred from the log, which has the read still running on a standby.

**Fix.** A cancelled read that still runs is signalled again, like a wasted one. One that calls a user's function is not, since that may trap the cancel on purpose. It costs nothing otherwise.

**Test.** `TestACancelThatOvertakesItsReadIsSentAgain` in `internal/relay`.
