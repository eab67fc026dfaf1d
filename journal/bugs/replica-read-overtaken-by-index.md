# A read on a replica counted 0 of 100 rows beside CREATE INDEX CONCURRENTLY

Status: fixed
Cases: `replica_read_meets_new_index`

**Found by** a tester, a model. A `STABLE` function worked for 3 s on a replica and then counted rows. Meanwhile another client updated them and built an index concurrently. The cluster was healthy.

**Cause.** Such an index lacks the row versions that only older snapshots see. PostgreSQL waits for those on the primary alone, whatever the standbys' feedback says. `REINDEX` and `DROP INDEX CONCURRENTLY` and
`DETACH PARTITION CONCURRENTLY` wait in the same way. Without `hot_standby_feedback`, which Patroni does not set, a plain `CREATE INDEX` or `VACUUM FULL` also leaves out what a standby's snapshot needs.

**Fix.** The copy of the catalog has a hash of each table's *storage*: its file, its indexes with their files and states, and a pending detach. The check behind a read reports any such change, and the agent then reads the
catalog. If a table that the read can reach has changed since all replicas were last known to be up to date, the reply is dropped and the read runs on the primary. That also holds for a read that failed, if it ran a
user's function: a wrong count can become a division by zero.

**Options that lost.** All were only argued.

| Option | |
|---|---|
| Hold the command until the replicas' reads have ended | It needs a hook between the command's phases, and a direct connection has none |
| Announce the table while the command runs | Its reads would stay on the primary for hours, and those already running are not helped |
| Run again whenever the check says yes | Each `ANALYZE` anywhere would run a long report twice |
| Count storage as part of the definition | `TRUNCATE` would bar replays and have backends scrubbed. So it has a version of its own |

**Cost.** A read that overlaps such a change to one of its own tables runs twice, and that table's reads stay on the primary until every replica has replayed it.

**Test.** `TestAReplicaReadIsNotOvertakenByAnIndexOrARewrite` in `test/protocol`. Its last form shows that `ANALYZE`, a temporary table and another table's index leave the read where it is.
