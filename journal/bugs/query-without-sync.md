# On PostgreSQL 18, a Query committed an Execute that had no Sync

Status: fixed
Cases: `query_without_sync`, D22

**Found by** the transcripts. An INSERT by Execute, a simple Query, and then an Execute that failed left the row committed. Directly it is rolled back.

**Cause.** From 18, what follows an Execute runs in an implicit block, which a Query of one statement does not end. The proxy committed there, as 15 does.

**Fix.** In front of 18, such a Query waits for the Execute's reply and then runs in a block of the proxy's making. That lasts until a Sync, an error, `COMMIT`, `ROLLBACK` or a Query of several statements.
It is replayed like any open transaction.

**Wrong guess.** That `VACUUM` or a suspended portal begins no such block. On 18 both do.

**Left.** After a Sync straight behind that Query, the server fails the next message with XX000 and rolls back. The proxy commits, which is what a Sync means.

**Cost.** One round trip, only for such a Query.

**Test.** `test/protocol/testdata/unsynced.txt`, against a bare server of each version and with the connection cut.
