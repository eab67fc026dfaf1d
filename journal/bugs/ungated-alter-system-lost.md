# Without the gate, a direct `ALTER SYSTEM` can be lost

Status: open
Cases: `ungated_alter_system_lost`

Found by the developers.

**How it shows.** The statement succeeds, the primary's host is lost, and the next primary has the old value.

**Cause.** The server answers before its agent has told the standbys. Nothing but [the gate](../log-gate.md) stands between that client and the server.

**Attempts.** [A lease on the file](direct-alter-system-lost.md) ends with the agent. `allow_alter_system = off` refuses the statement on PostgreSQL 18, but no session can turn that on again (55P02).
So it would refuse the proxies' clients and the agent too, and releases before 17 lack it.

**Reviewed** by a reviewer of the tests, a model. A fix is left to try. With a directory named `postgresql.auto.conf.tmp`, the statement failed with "Is a directory" and changed nothing, on PostgreSQL 15 and 18 in single-user mode.
That needs no gate and outlasts the agent. The agent would have to lift it for a proxy's statement and its own, so only a direct statement at that moment could be lost. Other direct ones would be refused.
