# A session that opened no transaction got the idle-in-transaction timeout

Status: fixed
Cases: `autocommit_gets_idle_timeout`

**Found by** the tester of load, a model. A lone INSERT failed while its proxy stood still, and the session was ended with 25P03.

**Cause.** The proxy's own block stays open after an error until the proxy sends `ROLLBACK`. The server's timeout was taken as meant for the client.

**Fix.** It is passed on only if the client is in a transaction. Otherwise it counts as the loss of a backend.

**Test.** `TestTheProxysOwnBlockIsNotTakenForAnIdleClients` in `internal/relay`.
