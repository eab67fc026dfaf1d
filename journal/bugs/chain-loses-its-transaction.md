# AND CHAIN opened no transaction, or a weaker one

Status: fixed
Cases: `chain_after_schema_change`, `chain_after_savepoint_error`, `chain_across_failover`

**Found by** the tester of commits, a model. A DELETE that was rolled back stayed, and a serializable chain went on at read committed.

**Cause.** The proxy opens the next block itself. It forgot to after waiting for a schema change to be announced. When it had not read the characteristics, it fell back to the first BEGIN or a plain one.

**Fix.** The statement that closes the block is kept to the end. A failed block with a savepoint is chained on the server, which is then asked. If the answer is lost, the client gets an error. So does a ROLLBACK AND CHAIN in a lost block. Each chain costs a Flush.

**Test.** The transcripts `chain-after-a-change-of-the-schema` and `chain-after-an-error-under-a-savepoint`; `TestALostBlockIsNotChainedInSilence` and `TestAChainWhoseLevelIsLostIsAnError` in `internal/relay`.
