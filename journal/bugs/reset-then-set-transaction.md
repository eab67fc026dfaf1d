# A RESET of a custom startup setting took the snapshot

Status: fixed
Cases: `reset_then_lock`, `reset_then_set_transaction`

**Found by** the developers, as what [an earlier fix](reset-takes-the-snapshot.md) left. It takes a block that resets a setting of the startup packet before any query, and a value that `SET` is not given: a custom setting's, which may be a secret, or a list that `SET` would spell otherwise.

**Cause.** The proxy put that value back by a query, which takes the snapshot. A later `SET TRANSACTION` got 25001. At repeatable read, a `LOCK TABLE` that followed did not show what the lock's last holder committed, and the first query missed what had been committed since the `RESET`.

**Fix.** The query stays, and the proxy notes that it came early. If the client's next statements could tell, the transaction starts over on backends that log in with the value, where `RESET` needs no help. It has read nothing yet, so the second run cannot differ. A block that only resets and commits, or that goes on at read committed, does not move.

A pinned session cannot start over, nor can a block that holds a lock. They get a `SET`, as an unnamed statement that is followed by an empty one. `SET` is now also given values with quotes, backslashes and more than ASCII.

**Options.** No message runs a function or binds a value without taking the snapshot. `SET` for every value is the simplest, but before PostgreSQL 18 `pg_stat_statements` keeps its text for everyone who has the same role. Putting the value back only ahead of the first query does not serve `SHOW`, or a `LOCK` that goes by the search path.

**Cost.** A session that has moved shares backends only with those that have the same values. Where `SET` is used, the server's log and `pg_stat_statements` can show a custom value, and a list reads as `a, b` however it was spelt.

**Undone.** At first those got `SET` only at repeatable read and above, to show fewer values. A later `SET TRANSACTION` then got 25001.

**Test.** `TestAResetOfAStartupSettingTakesNoSnapshot`, and the script "RESET ahead of a later request's isolation level" of `TestASessionHasWhatItWouldHaveOnAConnectionOfItsOwn`, in `test/protocol`.
