# After a RESET of a custom startup setting, a later SET TRANSACTION gets 25001

Status: open
Cases: `reset_then_set_transaction`

**Found by** the developers, as what [an earlier fix](reset-takes-the-snapshot.md) left. It takes a block that resets a setting of the startup packet before any query, and a value that `SET` cannot be given.

**Cause.** The proxy puts that value back by a query, which takes the snapshot. By reading, a `LOCK TABLE` that follows at repeatable read comes after the snapshot too.

**Not tried.** Moving the session to backends that log in with its value works for one Query. For any block that begins with such a `RESET`, it would give each tenant's sessions a pool of their own. `SET` would put a value that may be a secret into a statement's text.

**Test.** An expected failure in `test/known`.
