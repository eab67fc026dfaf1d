# Replayed DDL hit an object that had taken its target's name

Status: fixed
Cases: none

**Found by** the developers, by reading [the fix for grants and renames](replay-follows-a-new-grant.md), and then staged on PostgreSQL 15 and 18.
A block had dropped an index. Another client made an index of that name earlier in the path, and after a failover the replay dropped that one.
It was the same for an operator class, a statistics object, a foreign server, a publication, a collation and `DROP ROLE IF EXISTS`. A plain `INSERT` met a new text search configuration.

**Cause.** The proxy's copy of the catalog lacks most of those kinds. Of collations and text search configurations it noticed only a renaming, and not a new namesake.

**Fix.** There are two parts.

| The object | What bars a replay |
|---|---|
| One that only DDL can name: an index, operator class or family, access method, statistics object, conversion, text search parser or template, extension, publication, foreign server or wrapper, event trigger, database. Also a role, in a statement about roles | The statement rests on other rows, so any commit since does. The kinds that are followed are listed, and all others count |
| One that any expression can name: a collation, text search configuration or dictionary, operator | One has come or gone in a schema that the statement can reach. A renamed language does too |

`ALTER TABLE` accepts an index in some forms, so those count as naming one.

**Not taken.** To add indexes to the unit of roles and schemas would have the agent sum them all at each poll, and send them all to each proxy after every `CREATE INDEX`.

**Wrong guess.** Not every such statement was at risk. `ALTER PUBLICATION ... ADD TABLE` and `GRANT` on a foreign server keep its name from changing, and `CREATE USER MAPPING` does so on 18 but not on 15. The fix does not go by those locks.

**Cost.** On a busy cluster, a block with such DDL gets 40001 at a failover, as one with `IF EXISTS` does.

**Not covered.** A direct change on the new primary while a replay runs. `ALTER TABLE ... RENAME COLUMN` when an index has taken the table's name and has that column.
A constraint that `SET CONSTRAINTS` or `ON CONFLICT ON CONSTRAINT` names. None of these was staged. `RENAME COLUMN` was [later staged and fixed](replay-meets-another-object.md), and the constraints got 40001.

**Test.** `TestAWriteIsNotReplayedAcrossAChangeOfTheSchema` in `test/commit`; `TestDependencies` and `TestWhatCountsAsAChangeOfTheSchema` in `internal/effects`.

The rule by names has since given way to [one for any change](../replay-basis.md).
