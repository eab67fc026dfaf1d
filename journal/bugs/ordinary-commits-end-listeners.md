# Ordinary commits ended the listeners at a failover

Status: partly fixed
Cases: `triggers_notification_ends_listeners` (open), `heard_trigger_ends_listeners`

**Found by** a model that went through the reasons for which a listener's claim is refused. It takes a commit that survives before its notifications have reached the proxy, which is likely on a busy cluster.

| The commit | Cause | Now |
|---|---|---|
| Only notifies, as a lone `NOTIFY` or `SELECT pg_notify($1, $2)` does | A WAL message does not show its database, and any role can write one, so a copy counted only beside changed rows. Such a commit ended the listeners of every database | Fixed. The proxy writes the database's name behind the copy, with a keyed hash of both. The claim brings the key |
| Notifies, and later rolls back to a savepoint | Any `ROLLBACK TO` gave the copies up | Fixed if the savepoint is younger than every notification |
| Rolls back a notification | The same | Still 08006 |
| Notifies from a trigger, a function or a computed payload | Nothing outside the backend knows the payload before the commit | [Fixed if the notifications had come](../stored-notifications.md). Otherwise open |
| Is an automatic `ANALYZE` | It has no marker | [Fixed](../autovacuum-and-claims.md) |
| Is a direct connection's | The same | Still 08006 |

**Why the rest stays.** PostgreSQL logs no notification, and has no function that lists a transaction's pending ones. They reach a listener only after the commit has waited for the standbys, so there is always
a time in which the commit survives and its payloads do not. A copy would need the user's stored code to call another function than `pg_notify`, which `NOTIFY` and `pg_catalog.pg_notify` would pass by.
To go on without one would hide a missed notification.

**Limit.** A role that has learnt one of its own sealed copies can write it again from another database, and so repeat its own notification at a failover. A database whose name is not ASCII still needs rows.

**Cost.** A keyed hash and about 45 bytes of WAL for each commit that has a copy. An older agent reads the copy as before.

**Test.** `onlyNotifies` and `undoesLaterWork` in `TestAdvisoryLocksAcrossAFailover`.
