# A startup `role` comes back after `SET SESSION AUTHORIZATION`

Status: fixed
Cases: `startup_role_bars_session_authorization`

**Found by** the tester of clients, a model. A session that logged in with `-c role=` runs `SET SESSION AUTHORIZATION`. It silently keeps that role, or gets 42501.

**Cause**, by reading: SET SESSION AUTHORIZATION sets the role to none. restoreStartup (internal/relay) takes that for a RESET, and sets the startup packet's role again.

**Fix.** Only `RESET SESSION AUTHORIZATION` counts as resetting the role. After a `SET` the role is read back. It costs nothing.

**Test.** "a role from the startup packet, and another session user" of `TestStateIsReadBackOrItsUseFails`.
