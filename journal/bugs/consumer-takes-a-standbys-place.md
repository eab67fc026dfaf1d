# A consumer was counted as a standby

Status: fixed
Cases: `consumer_takes_a_standbys_place`

**Found by** a tester, which is a model. A role with `REPLICATION` set its `application_name` to a standby's, and streamed from a slot named like one. Inserts were acknowledged on its word, and lost.

**Cause.** The proxy looked at the name only in the login. The gate took any sender for a standby whose slot had the prefix. By reading, it also missed a command behind 8 kB of spaces.

**Fix.** The gate knows a standby by the agents' role and by having no database, which no connection through a proxy can lack. It refuses any other sender of that name whose command it cannot read whole. The proxy refuses `START_REPLICATION` by the name that the server last reported, which also covers a server without a gate.

**Test.** The case, through a proxy and directly.
