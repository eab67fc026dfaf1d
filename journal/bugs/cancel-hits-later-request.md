# A cancel for a paused proxy's session stopped a later statement

Status: fixed
Cases: `cancel_hits_later_request`, `stale_cancel_after_upgrade`

**Found by** the tester of load, a model. A cancel went through another proxy while the session's own was paused. An INSERT that was sent after the cancel's connection had closed got 57014.

**Cause.** The agent waits 0.5 s for each proxy to act, and the connection then closes. The owner applied the cancel to whichever request it had when it woke.

**Fix.** The agent tells each proxy when that wait ends, by the proxy's own clock: its last report's, plus the time since that came. That can only be too early. The owner spares a request that began later.
The agent now also waits out the 0.5 s for a proxy whose link breaks, since the cancel may be in its socket.

**A paused agent** counted the 0.5 s from when it read the cancel. The owner's memory of the cancel hid that, until the same tester upgraded the owner in between.
A proxy now asks each agent for its clock first, and the wait counts from that reading.

**Cost.** One more round trip to the agents for a cancel through another proxy. A request that a paused proxy has not even read by then is not cancelled, as with a paused server. Both the agent and the owner must be of this release.

**Test.** `TestCancel` and `TestACancelThatAnAgentReadsLateSparesLaterRequests` in `internal/control`, and `TestALateCancelSparesALaterRequest` in `internal/relay`.
