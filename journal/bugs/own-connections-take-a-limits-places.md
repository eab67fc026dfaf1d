# Holdfast's own connections take places under a CONNECTION LIMIT

Status: open

**Found by** a tester who tried limits of 1 to 3.

**Cause.** A server counts every connection against a database's limit, a superuser's too. The agent kept one there to watch the catalog, so the last client that was admitted could get no backend, and with a limit of 1 nobody could log in.

**Fix.** The agent counts four times a second. While the limit is reached only because of it, it leaves after each use. That costs such a database a login for each look at its catalog.

**Test.** `database_limit_starves_its_last_client`.

**Open.** A proxy listens on a backend of its own, as a listener's role. A role whose clients all need a backend at once then lacks one (`listener_at_its_roles_limit`). No fix has been tried: a proxy has no role of its own to listen as.
