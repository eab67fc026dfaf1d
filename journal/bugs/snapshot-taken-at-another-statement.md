# A block took its snapshot at another statement than it does directly

Status: fixed
Cases: `snapshot_taken_at_another_statement`

**Found by** the tester of clients, a model. A repeatable-read block began with `CHECKPOINT`, or a held cursor's binary `FETCH` or `CLOSE`. Its snapshot was earlier or later than on a direct connection.

**Cause.** The proxy sent a query of its own with `CHECKPOINT`, and another to write out the cursor's rows. It answered `CLOSE` without taking the snapshot.

**Fix.** No query goes with `CHECKPOINT`, and `CLOSE` takes the snapshot. After the query for a `FETCH`, a block that has done nothing else begins again by `COMMIT AND CHAIN`.
One that has, as by `SET LOCAL` or `SAVEPOINT`, gets 0A000 at its first query, under repeatable read or serializable. A `FETCH` in text needs that query only if a setting that shapes its columns has changed.

**The option that lost.** It was only argued. A second backend could write the rows out, but sessions that each hold one and wait for another can use up the pool.

**Cost.** One more statement for each such `FETCH`, and that error.

**Tests.** The case, in `test/known/fixed`, and the two scripts on "the snapshot of a block" of `TestStateIsReadBackOrItsUseFails`.
