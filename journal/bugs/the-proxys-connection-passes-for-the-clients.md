# The proxy's connection was described as the client's

Status: partly fixed
Cases: `audit_column_stores_the_proxys_address`; fixed: `pg_stat_ssl_calls_plain_clients_encrypted`, `system_user_is_another_clients`, `proxys_tls_is_not_the_clients`

**Found by** two testers, both models. `pg_stat_ssl` showed a plain client as encrypted, under its own PID and address, and so did `ssl_is_used()`. A client that was admitted by `trust` had `system_user` `md5:shop`, and passed a policy that asks for a proof.

**Cause.** These describe the connection on which they run, which is the proxy's. Only the view's PIDs were translated.

**Fix.** A statement that reads `pg_stat_ssl` itself gets each session's own row, idle ones too, from the same census as `pg_stat_activity`. A session's TLS is kept in its checkpoint, behind its address, so the format is unchanged. One that an older proxy has handed over shows NULL.

No stand-in reaches a policy or a trigger. So the analysis notes what a statement may read of its connection, and it runs only where the backend's is like the client's in that:

| It reads | It runs if |
|---|---|
| `system_user` | The server has checked the client's own password for this backend |
| `ssl_is_used()` | Both connections have TLS, or neither has |
| The rest of `sslinfo`, or `pg_stat_ssl` in stored code | Neither has |

Anything else gets 0A000. `holdfast.pids = backend` does not lift that, since any client can set it.

**Options that lost.** None was built. To refuse `pg_stat_ssl` everywhere is shorter, and breaks the usual check that a connection is encrypted. To put a client's TLS into its class would have needed no change to checkpoints, and splits a pool by cipher.

**Cost.** A session by LDAP, token, trust or certificate cannot write to a table whose trigger stores `system_user`. It stored `cert:CN=` and the role's name before. `pg_stat_ssl` now takes as long as `pg_stat_activity`.

**Left.** `inet_client_addr()` and `inet_client_port()` have stand-ins in a statement. In a default or a trigger they give the proxy's, and no SQL can change that. A refusal would stop every write to tables with the usual audit trigger, which work behind any pooler. So `holdfast assess` lists such code.
SQL that is built from free text, and a direct call of `pg_stat_get_activity()`, still see the backend's. Agents of an older release do not mark stored code.
