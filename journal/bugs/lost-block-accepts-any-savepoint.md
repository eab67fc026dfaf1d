# A lost block let any savepoint command succeed

Status: fixed
Cases: `lost_block_accepts_any_savepoint`, `failed_block_reported_open`

**Found by** the comparisons with a direct connection, which had then been eased to accept it. `ROLLBACK TO` a savepoint that did not exist seemed to succeed.

**Cause.** A lost block [answers savepoint commands](driver-rolls-back-unheard.md) until its client has had the error, and did not know its savepoints.

**Fix.** The session keeps their names, as of the client's last answer. A command that the server would have failed gets the block's error. In a block that the client knows to have failed, that is all but a valid `ROLLBACK TO`.
The comparisons are strict again.

Two faults lay beside it. A query on `pg_catalog` made a block look open again after its error had been heard.
And once a journal had been dropped, a savepoint command that was under way took the error, which psqlODBC ignores.

**Test.** `TestALostBlockKeepsItsSavepoints` and the two after it, in `internal/relay`.
