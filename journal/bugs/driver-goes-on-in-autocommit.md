# A driver dropped a lost block's error, and committed the rest in autocommit

Status: fixed
Cases: `half_commit_odbc_after_upgrade`, `odbc_commit_after_unheard_read`

**Found by** the developers, from a lead, and by the tester of sessions, a model. With pyodbc and psqlODBC's `Protocol=7.4-1`, half of a transfer was stored and no call failed.

**Cause.** pyodbc [ignores the error of a Parse](driver-rolls-back-unheard.md), and psqlODBC then rolls back. The proxy repeated the error only in the next block. An application that has autocommit on and sends its own `BEGIN` gets no next block.
And a session that moved to a new process, in an upgrade, left that note behind.

**Fix.** The note moves with the session. Outside a block, the same statement gets the error too, and so does a Query with the same text up to the first parameter. If that is a read it is answered, and the next write or `COMMIT` outside a block gets the error. The second tester of commits found the `COMMIT` missing.

**Wrong guess.** At first this held for any driver, and a pooled asyncpg connection then failed a later borrower's write (`heard_error_fails_later_write`). Now the Parse or Describe must have been a request by itself, as libpq sends it. A time limit would have let a slow application commit its half.

**Cost.** An application on libpq that heard the error at a Parse, and next runs that very statement in autocommit, gets one more 40001.

**Considered.** Any Query counts in a block, but outside one that would fail an application that logs the error to a table. To fail the read itself was tried before, and failed reads of the drill.

**Test.** `TestADriverThatGoesOnInAutocommitGetsTheErrorAtItsFirstWrite` in `internal/relay`.
