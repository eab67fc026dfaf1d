# A lock's holder ended if its database was at its connection limit

Status: fixed
Cases: `lock_holder_at_its_databases_limit`

**Found by** a model that tested the feature without having written it. The holder got 08006, and other work waited 1 s for its claim. Nothing was lost.

**Cause.** The agent's connection that [keeps the lock](../direct-connections.md#advisory-locks) had the place that the holder's backend needed. PostgreSQL lets a superuser past the limit, but counts it against others. The hand-over needs both connections at once.

**Fix.** In a database with a limit, the agent keeps the locks on a connection with `replication=database`. The server does not count a WAL sender, and this one never streams.

**Limit.** If that login is refused, or the server's release still counts WAL senders, the holder ends as before.

**Cost.** One query before the promotion for each database with holders, and a second login if it has a limit. Up to six of `max_wal_senders` are taken until the replays are over.

**Test.** The case, in `test/known/fixed`.
