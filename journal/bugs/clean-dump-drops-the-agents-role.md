# Restoring the output of `pg_dumpall --clean` stops the cluster

Status: fixed
Cases: `clean_dump_stops_the_cluster`

**Found by** the tester of the operator's tools, a model.

**How it showed.** The restore ended with "the database system is not accepting connections", after it had dropped the databases. No primary served until the agents were restarted.
It was the same in the dump's own cluster and in a new one with another secret.

**Cause.** Such a dump drops `holdfast_agent` and makes it again, with another OID. The agents' open sessions keep the old one, which is no superuser any more.
Their queries get 42501, and nothing makes them log in again. [The repair of the password](dump-changes-agents-password.md) runs in one of those sessions.

**Fix.** The role has `CREATE` on the tablespace `pg_global`, which allows nothing and is in no dump, so the server refuses `DROP ROLE` with 2BP01 on any connection.
The grantor is `pg_execute_server_program`, since `DROP OWNED` would revoke a grant of the owner's. Founding, adoption and restore make the grant, and a primary's agent adds it to a database of an earlier release.
That agent also undoes a rename of the role, unless another role has taken the name by then.

**Turned down.** A proxy's refusal would miss direct connections. A new login would not help where the role is not made again.

**Cost.** One query after each start of a primary. Whoever leaves Holdfast needs a `REVOKE` before the role can be dropped.

**Tests.** The case, and `TestTheAgentsRoleOutlastsADropAndARename`.
