# `idle_replication_slot_timeout` dropped the archive's backlog

Status: fixed
Cases: `idle_timeout_drops_archive_backlog`, `absent_agent_drops_archive_backlog`

**Found by** the tester of the operator's tools, a model. After an outage of the archive and the primary's loss, a restore had 0 of 40,001 rows.

**Cause.** The agent used `holdfast_archive` only when the archive had taken a file, so PostgreSQL 18 invalidated it as idle.

**Fix.** While that timeout is set, the agent advances the slot to its own position four times a second. To fix the setting at zero would have taken it from the user's slots.

That left a server whose agent is down for longer than the timeout. So the agent also starts a backend that outlives it, and uses the slot whenever that has been idle for half a second (`postgres/idleslot.go`).

**Cost.** Four small queries a second on a PostgreSQL 18 server that archives. With the timeout set, also one connection and fourteen more.

**Limit.** Only the agent starts that backend again, if someone terminates it or a conflict with recovery does.

**Test.** The finder's case passed. It had a timeout of 2 s, which a starved agent could miss, so the one in CI checks that each node's slot keeps being used.
