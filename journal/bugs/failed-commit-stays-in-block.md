# A COMMIT that failed left its block open

Status: fixed
Cases: `failed_commit_stays_in_block`

**Found by** the tester of the clients, a model. Every retry of a psycopg transaction failed.

**Cause.** A COMMIT ended the block only once it had been sent, and this one waited for a lease.

**Fix.** It counts from when it is reached. That costs nothing.

**Test.** `TestACommitThatFailsBeforeItIsSentEndsItsBlock` in `internal/relay`.
