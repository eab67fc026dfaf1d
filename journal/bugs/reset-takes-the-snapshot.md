# After a RESET of a startup setting, an isolation level got 25001

Status: fixed
Cases: `reset_then_begin`, `reset_path_then_begin`

**Found by** the tester of load, a model. `RESET timezone; BEGIN ISOLATION LEVEL REPEATABLE READ` failed in a session that had logged in with a time zone.

**Cause.** The proxy put the startup value back with `set_config`, and a query takes the snapshot.

**Fix.** While the snapshot may yet be taken, it uses `SET`.

Some values `SET` would spell otherwise, and a custom setting's may be a secret that must stay out of a statement's text. If the client then chooses an isolation level, the session moves to backends that log in with those values. The tester of the sessions, a model, found that case. A path with a reserved word, such as `user`, came back in quotes, and now counts among them.

**Cost.** Such sessions share backends only with those that have the same values.

**Elsewhere.** [A later request of the same block](reset-then-set-transaction.md) has a note of its own.

**Test.** `reset-leaves-the-isolation-level-open` in `test/protocol/testdata/unsynced.txt`, and the script "RESET ahead of an isolation level" of `TestASessionHasWhatItWouldHaveOnAConnectionOfItsOwn`.
