# A replay stored other values after the server's settings had changed

Status: fixed
Cases: `replay_under_reloaded_setting`, `replay_reads_reloaded_custom_setting`, `replay_after_reset_takes_new_default`

**Found by** a tester, a model. A block had inserted a local time, and a row into an unqualified table. An operator changed the server's `TimeZone` and `search_path`, and the primary died.
The replay stored another time, and put the row in another table.

**Cause.** A replay runs under the new primary's configuration. Only the isolation level was compared with the first run's, and `INSERT 0 1` shows nothing of the rest.

**Fixed for PostgreSQL's own settings.** The query that gives a block its xid, ahead of its first write, also hashes twenty settings that decide what a statement stores.
A replay whose client has been answered for a write gets 40001 if its hash differs. A session that has its own value of the changed setting is replayed as before.

**Not taken.** The reported parameters lack `search_path` before PostgreSQL 18, and most of the others. A read of `pg_settings` would be far dearer than the write, and lacks custom settings too.

**Fixed for the rest.** The hash lacks custom settings, and a block's own value can hide the server's from it. So each primary's agent also [gives a hash of each setting](../replay-basis.md#settings), and a replayed statement that depends on one that has changed is refused.

**Cost.** Twenty calls of `current_setting` in each block that writes, and no further message. A role from which `concat_ws` has been revoked gets 42501.

**Test.** `TestAWriteIsNotReplayedUnderAnotherConfiguration` in `test/commit`.
