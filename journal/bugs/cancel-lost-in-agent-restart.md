# A cancel was lost while the primary's agent restarted

Status: fixed
Cases: `cancel_during_agent_restart`

**Found by** [the checker](../checker.md#after-the-last-fixes), once in 496,764 transactions. The statement ran on, and was acknowledged.

**Cause.** The proxy has the server's agent send the signal. If that call failed, `Backend.signal` only logged it. The signal that stops a statement whose client has gone was dropped in the same way.

**Fix.** The cancel is owed again, so the request's later statements are refused, and the agent is asked about every 30 ms for as long as the request lasts. For a client that has gone, it is asked for up to 10 s.

**Cost.** If only the agent's answer was lost, code that traps the cancel gets a second one.

**Left.** A statement that ends before its agent is back still commits, as with any cancel that comes too late. The proxy cannot signal the server itself: without the agent's guard, the signal could cut short a commit's wait for the standbys.

**Test.** `TestASignalThatFailedIsSentAgain` in `internal/relay`.
