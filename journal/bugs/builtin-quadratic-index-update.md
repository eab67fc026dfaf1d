# An update of an indexed column held up the built-in database for minutes

Status: fixed
Cases: `builtin_index_update_stalls_failover`

**Found by** the tester of the built-in database, a model. 130,000 rows that moved to one key took 19 s, and as long again to replay before a failover.

**Cause.** An index still lists a row under its former keys, and each move searched the new key's whole list for the row.

**Fix.** A set has the listings of rows whose key has changed. It costs about 50 bytes for each, until the next vacuum.

**Test.** `TestARowMovesToAKeyWithoutSearchingItsList` in `internal/minidb/store`, and `TestARowIsFoundOnceWhateverKeysItHasHad` in `internal/minidb`.
