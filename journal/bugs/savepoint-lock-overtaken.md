# A replay took back a lock that an unseen error had freed

Status: fixed
Cases: `savepoint_lock_overtaken`, `released_savepoint_lock_overtaken`, `flushed_savepoint_lock_overtaken`

**Found by** the tester of the core under load, a model. A deadlock failed a statement under a savepoint, which freed a lock. A rival took it and committed. The error was held, and dropped at a failover. The replay met no deadlock, and committed too.

**Cause.** The search of the log counted a subtransaction's abort only while a statement was unanswered, and not once its error had reached the proxy but not the client.
It also went by the savepoints as they would be if all that was sent succeeded. And a subtransaction with only an advisory or a table's lock has no xid, so it logs no abort.

**Fix.** An error that the client has not had counts like one that may be on its way, and the savepoints are those of the last answer too. If the transaction may have taken such a lock, any commit since its last answered statement bars the replay.

**Two holes in that.** The tester of commits, a model, found that the locks at risk were counted only at a ReadyForQuery. A pipeline could release an inner savepoint, or be shown a lock by a Flush, before its error.
A `RELEASE` now puts locks at risk as it is sent, and so does any output that the client gets before the answer.

**Cost.** On a busy cluster, a transaction with `LOCK` or an advisory lock now gets 40001 if a failover meets it in a statement, under a savepoint that already has a write or a lock.

**Test.** `TestALockThatAnUnseenErrorFreedIsNotTakenBack` in `test/commit`.
