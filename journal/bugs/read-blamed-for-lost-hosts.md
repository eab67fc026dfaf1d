# A read was blamed for the hosts that one fault had taken

Status: fixed
Cases: `TestPromisesHoldUnderFaults/wide`

**Found by** CI, in about one run of 35; a reviewer of the tests, a model, found `cause=crashes_servers` in the kept logs. A plain read got 40001 during `lose-tail`.

**Cause.** That fault kills a replica and the primary at once, as the loss of a zone does. A read broke on the replica, moved to a backend of the primary whose end had yet to arrive, and broke again.
[Two breaks on two nodes](crashing-statement-replayed.md) bar a request.

**Fix.** Two breaks count as one if they come within half a second, and the connection to either node's agent has ended as well. It is judged when the replay is decided, since the agent's end can arrive last.

**Guesses that lost.** Time alone, or counting the second server only if it had been heard from after the first break. A statement that makes a backend dump core kills two servers within milliseconds, so either would have let it go on to the third.
The agent's death alone: where a container's memory limit kills all of its processes, a statement does take the agent along, though not in half a second unless the limit is small.

**Cost.** A statement that kills a whole container that quickly is tried on one more node.

**Test.** `TestAReadIsNotBlamedForHostsThatAreLostTogether` in `internal/relay` forces each order. The drill is unchanged.
