# Errors and waits that a direct connection never gets

Status: open
Cases: `agent_upgrade_ends_relayed_session`

**Found by** the testers of clients, SQL, the guards, load and the operator's tools, all models.

| Case | Cause |
|---|---|
| `agent_upgrade_ends_relayed_session` | The agent relays the backend of a role whose password has changed, and its restart breaks that. The state of TLS cannot outlive the `exec`, so the relay would need a process of its own |

**Not tried.** Each is an expected failure in `test/known`, whose text has the steps.
