# A `GRANT` on a schema can lead a replay to another table

Status: open
Cases: `replay_follows_new_grant`

**Found by** the second tester of commits, a model. Two schemas of a role's search path had a table of one name, and the role could use only the second. It was granted the first while its block was open. After a failover, the block's insert committed in the first.

**Cause.** A replay is barred when [a name finds another table](replay-writes-another-table.md), by the proxy's copy of the catalog. That has no rights. It has no schemas of functions or indexes either, so replayed DDL on a function is not barred when two schemas without tables swap names.

**Only argued.** To bar every write whose name is twice on its path would fail the usual layout of a tenant's schema ahead of `public`. To compare the tables that each run has locked takes a read of `pg_locks` behind every write. To copy the schemas' rights and the roles' memberships would do.

**Test.** An expected failure in `test/known`.
