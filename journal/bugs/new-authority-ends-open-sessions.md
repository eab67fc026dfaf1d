# A new authority ends the sessions of the old one

Status: open
Cases: `new_authority_ends_open_sessions`

**Found by** the tester of clients, a model. An authority is removed from `client_ca_file`. Its open sessions get FATAL 08006 at their next new backend.

**Cause**, by reading: Door.checkSigned (internal/login/signed.go) verifies the chain again for each backend, as of the login's time but against today's file.

**Fix.** None has been tried.

**Test.** The case, as an expected failure.
