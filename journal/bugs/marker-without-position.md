# A commit got 08007 because it was sent before any position was safe

Status: fixed
Cases: `marker_without_position`

**Found by** the tester of load, a model. The primary's agent was upgraded while no standby streamed. An INSERT was sent, the primary died, and the standbys took over at once. The INSERT got 08007, though it could have been judged.

**Cause.** For a second, an agent that had not yet seen enough standbys gave a lease with a safe position of zero. The search for a commit's marker starts at the safe position before it, and cannot start at zero.

**Fix.** There is no lease until some position is safe.

**Cost.** In that second, statements wait in the proxy and not on the primary.

**Test.** `TestProgress` in `internal/control/server`.
