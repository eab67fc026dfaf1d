# A switchover took back an unlogged sequence that was only set

Status: fixed
Cases: `switchover_resets_a_set_sequence`

**Found by** the tester of the fixes to the agent, a model. After `setval('tickets', 500, false)` the switchover was not [refused](switchover-empties-unlogged-table.md), and the next value was 1.

**Cause.** The check asked `pg_sequence_last_value`, which is null until the next `nextval`.

**Fix.** The agent reads the sequence itself, and compares it with its start. The owner could put a view under that name, which the agent would run as a superuser, and `pg_get_sequence_data` exists only from PostgreSQL 18.
So it makes a temporary view, checks in `pg_depend` that this is bound to the sequence's OID, reads it and rolls back.

**Cost.** Five statements at a switchover, for each unlogged sequence that belongs to no unlogged table. One that was restarted at another value than its start now counts as used. With 300 unused ones, a starved server missed the 1 s that the last look gets, and the switchover was refused. One that was not starved took 0.2 s.

**Test.** The case, on PostgreSQL 15 and 18.
