# A switchover takes back an unlogged sequence that was only set

Status: open
Cases: `switchover_resets_a_set_sequence`

**Found by** the tester of the fixes to the agent, a model. After `setval('tickets', 500, false)` the switchover was not [refused](switchover-empties-unlogged-table.md), and the next value was 1.

**Cause.** The check asks `pg_sequence_last_value`, which is null until the next `nextval`.

**Not tried.** A `SELECT` from the sequence would tell, but its owner could put a view under that name, which the agent would run as a superuser. `pg_get_sequence_data` takes an OID, and exists only from PostgreSQL 18.

**Test.** An expected failure in `test/known`.
