# Restoring the output of `pg_dumpall --clean` stops the cluster

Status: open
Cases: `clean_dump_stops_the_cluster`

**Found by** the tester of the operator's tools, a model.

**How it showed.** The restore ended with "the database system is not accepting connections", after it had dropped the databases. No primary served until the agents were restarted.
It was the same in the dump's own cluster and in a new one with another secret.

**Cause.** Such a dump drops `holdfast_agent` and makes it again, with another OID. The agents' open sessions keep the old one, which is no superuser any more.
Their queries get 42501, and nothing makes them log in again. [The repair of the password](dump-changes-agents-password.md) runs in one of those sessions.

**Not tried.** A proxy could refuse the `DROP ROLE`, or the role could own something, so that the server does. An agent could also close a session that gets 42501.
