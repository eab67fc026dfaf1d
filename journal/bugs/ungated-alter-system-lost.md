# Without the gate, a direct `ALTER SYSTEM` can be lost

Status: fixed
Cases: `ungated_alter_system_lost`, `direct_alter_system_beside_a_proxys`

Found by the developers.

**How it shows.** The statement succeeds, the primary's host is lost, and the next primary has the old value.

**Cause.** The server answers before its agent has told the standbys. Nothing but [the gate](../log-gate.md) stands between that client and the server.

**Attempts.** [A lease on the file](direct-alter-system-lost.md) ends with the agent. `allow_alter_system = off` refuses the statement on PostgreSQL 18, but no session can turn that on again (55P02).
So it would refuse the proxies' clients and the agent too, and releases before 17 lack it.

**Fix**, proposed by a reviewer of the tests, a model. On a primary with no gate the agent creates `postgresql.auto.conf.tmp` read-only, so the statement fails with 42501 before it changes anything. That outlasts the agent.
A proxy asks for the file to be taken away before its own statement, and its request to carry the change puts it back. The proposal had a directory, but backup tools know that name only as a file's.

**Cost.** Such a primary refuses direct statements, and those of an older proxy. A proxy's statement takes one more call while the frontier is wary.

**Limit.** A direct statement passes while a proxy's runs, or within 5 s of one that has failed. It is lost if the host is, within the next 0.1 s.

**Test.** The case, which also runs a proxy's statement under both protocols, before and after the failover.

**Closed by [the door](../one-door.md).** The second statement now has to come through a proxy.
