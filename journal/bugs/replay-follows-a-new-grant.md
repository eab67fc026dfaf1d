# A `GRANT` on a schema led a replay to another table

Status: fixed
Cases: `replay_follows_new_grant`

**Found by** the second tester of commits, a model. Two schemas of a role's search path had a table of one name, and the role could use only the second. It was granted the first while its block was open. After a failover, the block's insert committed in the first.

**Cause.** A replay is barred when [a name finds another table](replay-writes-another-table.md), by the proxy's copy of the catalog. That had only relations, types and functions, and no function's schema. So it also missed a renamed role, swapped enum labels, two schemas of functions that swapped names, and a new schema that takes a replayed `CREATE TABLE`.

**Fix.** The copy has one more unit, with the OID, name and rights of each schema, role, enum label, collation, tablespace, and text search configuration and dictionary. A new primary reads it at its first look, and a replay of DDL waits for one. The unit is compared with that of the first run:

| What differs | What is not replayed |
|---|---|
| A name | Any write |
| A schema's rights or owner, or a role's memberships | DDL, a write under a policy, and one with a name that can mean several objects |
| A new schema on the path | DDL |

A schema counts only if the statement spells it, has it on its path, or runs code. Whatever else is added or dropped bars nothing.

**Not taken.** To bar every write whose name is twice on its path would fail the usual layout of a tenant's schema ahead of `public`. To compare the tables that each run has locked takes a read of `pg_locks` behind every write, and covers only tables.

**Cost.** Those blocks get 40001 if the change and a failover both fall within them. The agent's poll of a catalog also sums its enum labels and the roles' memberships.

**Missed at first.** [DDL on some rarer objects](replayed-ddl-meets-a-namesake.md).

**Test.** `TestWhatCountsAsAChangeOfTheSchema` in `internal/effects`, and `TestAWriteIsNotReplayedAcrossAChangeOfTheSchema` in `test/commit`.

The rule by names has since given way to [one for any change](../replay-basis.md).
