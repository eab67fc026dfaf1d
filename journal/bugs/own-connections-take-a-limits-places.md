# Holdfast's own connections take places under a CONNECTION LIMIT

Status: partly fixed

**Found by** a tester who tried limits of 1 to 3.

**Cause.** A server counts every connection against a database's limit, a superuser's too. The agent kept one there to watch the catalog, so the last client that was admitted could get no backend, and with a limit of 1 nobody could log in.

**Fix.** The agent counts four times a second. While the limit is reached only because of it, it leaves after each use. That costs such a database a login for each look at its catalog.

**Test.** `database_limit_starves_its_last_client`.

**A second form** failed that test's direct control once, in a whole run of CI. The agent visits each new database within a second, for its event trigger, and the third client met that visit.
That visit and the audit's now log in as a WAL sender if the database has a limit, as the holder of advisory locks does. Each costs one more query of `pg_database`.
`agents_visit_takes_the_last_place` holds the visit with a lock. The first test is unchanged. A direct client that logged in again and again was refused in 21 of 70 new databases with a limit of 1, and then in none, on 18 and on 15.

**Open.** The watcher and the other visits use extended queries, which a WAL sender refuses. So in a database that proxies use, a direct client can still find the last place taken (`catalog_reading_takes_the_last_place`).
A proxy's own backend waits that out. To read the catalog with simple queries alone was not tried.

A proxy listens on a backend of its own, as a listener's role. A role whose clients all need a backend at once then lacks one (`listener_at_its_roles_limit`). No fix has been tried: a proxy has no role of its own to listen as.

**Closed by [the door](../one-door.md).** No such direct client is admitted. The listener's case is still open.
