# A login by password ends its role's certificate sessions

Status: open
Cases: `password_login_ends_certificate_sessions`

**Found by** the tester of clients, a model. A member of `holdfast_certificate` logs in by password too. Its certificate sessions on that proxy get FATAL 08006 at their next new backend.

**Cause**, by reading: the servers' rule `hostssl all +holdfast_certificate all cert` (internal/agent/postgres/door.go) refuses the proxy's login by password, and Proxy.logIn does not
then use the agent's door. Relay.join (internal/relay/class.go) has by then replaced the credentials of the whole class with the latest.

**Fix.** None has been tried.

**Test.** The case, as an expected failure.
