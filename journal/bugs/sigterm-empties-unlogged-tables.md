# SIGTERM to the primary's agent empties unlogged tables

Status: fixed
Cases: `sigterm_empties_unlogged_tables`, `stop_empties_a_prepared_unlogged_table`

**Found by** the developers, as they [made a switchover keep such rows](switchover-empties-unlogged-table.md). A plain server keeps them through an orderly stop.

**Cause.** The agent hands over to a standby, which has none of them.

**Turned down.** To refuse the handover. The agent would then stop its server as a crash does, which empties the tables too. An orderly stop would not keep them either, as the others elect a new primary meanwhile.

**Fix.** [They are logged for the handover](../unlogged-tables.md). Where that fails, their files are kept.
