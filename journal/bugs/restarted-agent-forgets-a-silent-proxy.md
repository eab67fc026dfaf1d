# A restarted agent left a silent proxy's backends running

Status: fixed
Cases: `commits_answers_early_after_agent_restart`

Found by the tester of the operator's tools, a model.

**How it showed.** A proxy's host fell silent while the primary's agent was upgraded. `holdfast commits` did not list an UPDATE, which committed afterwards.

**Cause.** An agent knew only the backends of proxies that had called it. And `holdfast status` drops a proxy with its link, before they are ended.

**Fix.** The agent keeps the list in `proxies.json`. Its successor gives up each proxy there that has not called within 3 s. `holdfast commits` waits until those backends have been ended.

**Cost.** A small file, written up to ten times a second while backends come and go, and never synced.

**Limit.** A backend from the agent's last 0.1 s is missing from the list. If it has begun to write, its transaction is among those that name no client.

**Test.** `TestCommitsWaitsUntilASilentProxysBackendsHaveEndedThoughItsAgentRestarts`.
