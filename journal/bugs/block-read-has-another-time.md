# With block_reads, one block saw several transaction times

Status: fixed
Cases: `block_read_has_another_time`

**Found by** a reviewer of the code, a model. Standbys answered `timestamptz_in(word::cstring, 0, -1)` of the word `now`, each with its own time.

**Cause.** The check knew the types of time, but not their input functions, `json_to_record`, or a cast that is written as a field.

**Fix.** It uses the lists that the replay's check has, and looks at fields too.

**Test.** `TestWhichTablesAReadLocks` in `internal/effects`.
