# A RESET of a custom startup setting takes the snapshot

Status: open
Cases: `reset_then_set_transaction`, `reset_then_lock`

**Found by** the developers, as what [an earlier fix](reset-takes-the-snapshot.md) left. It takes a block that resets a setting of the startup packet before any query, and a value that `SET` cannot be given.

**Cause.** The proxy puts that value back by a query, which takes the snapshot. A later `SET TRANSACTION` gets 25001. At repeatable read, a `LOCK TABLE` that follows does not show what the lock's last holder committed.

**Not tried.** Moving the session to backends that log in with its value works for one Query. For any block that begins with such a `RESET`, it would give each tenant's sessions a pool of their own. `SET` would put a value that may be a secret into a statement's text. Putting the value back only ahead of the first query would have to follow savepoints, `SHOW` and further `SET`s.

**Test.** Expected failures in `test/known`.
