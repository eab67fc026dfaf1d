# Check did not say that `agent.settings` waited for a restart

Status: fixed

**Found by** a tester of the operator's tools, a model, with the case `check_misses_pending_agent_settings`, which passes now and is not kept.

**How it showed.** With `archive_mode` added to `agent.settings` and the agents replaced by SIGUSR2, nothing was archived and check had no warning.

**Cause.** The agent writes the server's files only at a start, so `pending_restart` knew nothing.

**Fix.** `postgres/pending.go` compares those files with what the agent would write now, for `agent.hba` too.

**Cost.** One more login and query in a check.

**Test.** `TestChangedFilesArePendingUntilARestartAppliesThem`.
