# After a RESET of a startup setting, an isolation level got 25001

Status: fixed
Cases: `reset_then_begin`

**Found by** the tester of load, a model. `RESET timezone; BEGIN ISOLATION LEVEL REPEATABLE READ` failed in a session that had logged in with a time zone.

**Cause.** The proxy put the startup value back with `set_config`, and a query takes the snapshot.

**Fix.** While the snapshot may yet be taken, it uses `SET`.

**Left.** Values that `SET` would spell otherwise, and custom settings, whose values may be secrets and so stay out of a statement's text.
`reset_path_then_begin` in `test/known` shows it, as the tester of the sessions, a model, found it.

**Test.** `reset-leaves-the-isolation-level-open` in `test/protocol/testdata/unsynced.txt`.
