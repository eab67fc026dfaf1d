# A login by password ends its role's certificate sessions

Status: fixed
Cases: `password_login_ends_certificate_sessions`

**Found by** the tester of clients, a model. A member of `holdfast_certificate` logs in by password too. Its certificate sessions on that proxy get FATAL 08006 at their next new backend.

**Cause**, by reading: the servers' rule `hostssl all +holdfast_certificate all cert` (internal/agent/postgres/door.go) refuses the proxy's login by password, and Proxy.logIn does not
then use the agent's door. Relay.join (internal/relay/class.go) has by then replaced the credentials of the whole class with the latest.

**Fix.** When a server refuses a password's login over TLS with 28000, the proxy asks that server's agent for a certificate. The agent issues one only to a member, on proof of its password.
The proxy then connects directly, so a `reject` in `agent.hba` still holds. The servers' default rules already take that password without TLS.

**Considered.** A class for each way in would have spared the sessions, but left the password refused. The agent's relay would have passed over `agent.hba`.

**Cost.** Each such backend first fails one login, which the server logs.

**Test.** The case, and `TestAMembersPasswordWorksWhereTheServersRulesAdmitIt` in `test/operate`.
