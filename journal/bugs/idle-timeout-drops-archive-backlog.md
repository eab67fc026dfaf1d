# `idle_replication_slot_timeout` dropped the archive's backlog

Status: partly fixed
Cases: `idle_timeout_drops_archive_backlog`

**Found by** the tester of the operator's tools, a model. After an outage of the archive and the primary's loss, a restore had 0 of 40,001 rows.

**Cause.** The agent used `holdfast_archive` only when the archive had taken a file, so PostgreSQL 18 invalidated it as idle.

**Fix.** While that timeout is set, the agent advances the slot to its own position four times a second. To fix the setting at zero would have taken it from the user's slots.

**Cost.** Four small queries a second on a PostgreSQL 18 server that archives.

**Limit.** A server whose agent is down for longer than the timeout still loses the slot. The open case `absent_agent_drops_archive_backlog` shows that.

**Test.** The finder's case passed. It had a timeout of 2 s, which a starved agent could miss, so the one in CI checks that each node's slot keeps being used.
