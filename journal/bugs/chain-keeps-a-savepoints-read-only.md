# `ROLLBACK AND CHAIN` handed on a savepoint's `READ ONLY`

Status: fixed
Cases: `rollback_chain_keeps_read_only`

**Found by** the tester of the core under load, a model. After `SAVEPOINT a; SET TRANSACTION READ ONLY; ROLLBACK AND CHAIN`, a write got 25006.

**Cause.** The proxy read what to hand on while the savepoint was still open. A server's rollback ends the savepoints first, though its commit does not.

**Fix.** Under a savepoint the backend runs `ROLLBACK AND CHAIN` before it is asked, as it already did in a failed block.

**Test.** `chain-from-under-a-read-only-savepoint` in `test/protocol/testdata/transactions.txt`.
