# A startup `role` comes back after `SET SESSION AUTHORIZATION`

Status: open
Cases: `startup_role_bars_session_authorization`

**Found by** the tester of clients, a model. A session that logged in with `-c role=` runs `SET SESSION AUTHORIZATION`. It silently keeps that role, or gets 42501.

**Cause**, by reading: SET SESSION AUTHORIZATION sets the role to none. restoreStartup (internal/relay) takes that for a RESET, and sets the startup packet's role again.

**Fix.** None has been tried.

**Test.** The case, as an expected failure.
