# A setting that had been reset came back

Status: fixed

**Found by** a tester of the operator's tools, a model, with the case `full_agent_dir_revives_a_setting`, which passes now and is not kept.

**How it showed.** `archive_command` was set to `/bin/true` and reset while a standby's `agent.dir` was full. A switchover to that standby spread `/bin/true` to every node.

**Cause.** A standby stored a change first, and noted it in `holdfast.shared` only after it had written `shared.conf`. A value that was never noted passed for the node's own. An agent's death between the two would have had the same effect, also on a primary that had just stored a proposal.

**Fix.** `postgres/inherit.go`. Before a change, and while a proposal is held, `holdfast.shared` marks the setting as unsure, which differs from whatever the primary says next. That file is written even if `shared.conf` cannot be.

**Cost.** One more synced write on each standby for an `ALTER SYSTEM` that changes something.

**Test.** `TestAnOverrideThatCouldNotBeNotedIsStillReset`. No test forces the agent's death between the steps.
