# Adoption emptied unlogged tables and erased commit timestamps

Status: fixed
Cases: `adoption_empties_unlogged`, `adoption_ignores_settings`

Found by the tester of the operator's tools, a model.

**How it showed.** Both were gone after an adoption, with no word. A database with a logical slot or a prepared transaction was never adopted.

**Cause.** A server always starts in recovery, which resets unlogged relations. And `postgres --single`, which adds the agent's role, ran without `agent.settings` and with `wal_level=replica`.

**Fix.** It runs with those settings, and with the `wal_level` and the room for prepared transactions that the control file gives. Before anything is changed, adoption refuses
a database with an unlogged table that has pages or an unlogged sequence that has moved, and one whose commit timestamps no setting keeps or gives up. The files tell, so no server is started for that.

**Cost.** Such tables must be made logged, or truncated, before the move. The first failover would empty them anyway.

**Test.** `TestAdoptionKeepsEverythingOrRefuses`.
