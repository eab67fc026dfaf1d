# A new authority ends the sessions of the old one

Status: fixed
Cases: `new_authority_ends_open_sessions`, `unvouched_login_ends_certificate_sessions`

**Found by** the tester of clients, a model. An authority is removed from `client_ca_file`. Its open sessions get FATAL 08006 at their next new backend.

**Cause**, by reading: Door.checkSigned (internal/login/signed.go) verifies the chain again for each backend, as of the login's time but against today's file.

**Fix.** During the login the primary's agent verifies the chain, and seals the certificate's hash in the pass. With that pass, agents check only the client's signature and the role's membership.

**What the first fix missed**, as a second tester showed. Agents read the file at each use, and proxies at a reload. In between, a proxy admitted a client that the agent refused,
and its credentials then replaced those of its role's open sessions. That login now gets 28000, except to the console.

**Cost.** One more call to the agent in each login by certificate.

**Not covered.** An agent of commit e453cbd drops the hash. A new authority must reach the agents' files before the proxies', or its clients are refused.

**Tests.** The cases.
