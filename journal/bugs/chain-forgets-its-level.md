# `AND CHAIN` forgot what `SET TRANSACTION` had chosen

Status: fixed
Cases: `chain_forgets_its_level`

**Found by** a tester, a model, in a check of clients' records. It needs no fault, and commit e453cbd has it too.

**How it showed.** A block chose `REPEATABLE READ` by `SET TRANSACTION`, wrote under a deferred key, and made a savepoint. A batch then had an insert that failed, and a `COMMIT`, which the server skipped.
After `ROLLBACK AND CHAIN` the level was read committed. `SERIALIZABLE` and `READ ONLY` were lost likewise, so that a write succeeded.

**Cause.** The proxy had sent `SET CONSTRAINTS` ahead of that `COMMIT`, and kept its note of that. It took the note to mean that it had already read the chain's options.

**Fix.** The note goes whenever a request leaves the block failed. So a later `COMMIT` also fires the triggers again before their settings are read. It costs nothing.

**Test.** The case.
