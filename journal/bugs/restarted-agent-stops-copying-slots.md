# An agent that took over a running standby copied no more failover slots

Status: fixed
Cases: `restarted_agent_stops_copying_slots`

Found by the tester of the operator's tools, a model.

**How it showed.** After SIGUSR2 the copies stood still, and new slots had none. After an upgrade from commit e453cbd, a failover dropped every slot.

**Cause.** The agent knew which epoch its server followed only if it had told it so itself.

**Fix.** It reads that from the role that the last agent wrote. That costs nothing.

**Test.** `TestAnAgentThatTakesOverAStandbyGoesOnCopyingSlots`.
