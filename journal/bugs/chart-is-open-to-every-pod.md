# The chart left its status page and servers open to every pod, and had no TLS for clients

Status: fixed
Cases: none

**Found by** a reviewer of the code, a model. Any pod could read the names of roles, databases and nodes on port 6480, and reach the servers past `proxies.hba`.

**Cause.** The probes need the status port on the pod's address, and the chart left a NetworkPolicy and a certificate to its user.

**Fix.** Two NetworkPolicies admit strangers only to the proxies' SQL port, and three values name other peers. Without `proxies.tlsSecret` the chart makes a self-signed certificate, and keeps it at an upgrade.

**Cost.** A scraper and a backup must be named. Clients that prefer TLS now spend CPU on it.

**Not covered.** A network plugin that enforces no policy leaves the ports open. No plugin has run these policies.

**The proxy's own defaults** were compared with PostgreSQL's, by reading, and are unchanged:

| Default | Why it is no hole |
|---|---|
| No TLS without a certificate | So it is with `ssl`. No password is sent in the clear |
| No lockout after failed logins | A server has none. Each guess takes a connection, is logged, and [waits its turn](guesses-are-answered-too-fast.md) |
| The status page has no login | It is on loopback, where `ps` shows a server's roles and databases too |
| Go's profiles | They are served only to loopback, whatever `proxy.http` is, and hold stacks but no values |
| The console | It takes a superuser's login |

**Test.** `TestOnlyTheClientsPortIsOpenToStrangers` and `TestTheChartWritesFilesThatLoad` in `test/kubernetes`.
