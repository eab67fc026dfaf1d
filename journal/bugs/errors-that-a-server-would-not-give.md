# Errors and waits that a direct connection never gets

Status: open
Cases: `asyncpg_prepare_holds_backend`, `definer_setting_ends_session`, `private_function_pins_everyone`, `activity_shows_probe`, `agent_upgrade_ends_relayed_session`

**Found by** the testers of clients, SQL, the guards, load and the operator's tools, all models.

| Case | Cause |
|---|---|
| `asyncpg_prepare_holds_backend` | A Parse, Describe and Flush with no Sync leave the attempt started, though nothing is bound |
| `definer_setting_ends_session` | A superuser's setting that was read back unchanged is kept, and the next backend refuses it from the login user |
| `private_function_pins_everyone` | An operator on built-in types counts for every statement, whatever its schema and whoever may use it |
| `activity_shows_probe` | The proxy's check is the backend's last statement, and `pg_stat_activity` passes it on |
| `agent_upgrade_ends_relayed_session` | The agent relays the backend of a role whose password has changed, and its restart breaks that |

**Not tried.** Each is an expected failure in `test/known`, whose text has the steps.
