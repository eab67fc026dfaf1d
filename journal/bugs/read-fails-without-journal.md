# With no journal, reads got 40001 with no fault

Status: fixed
Cases: `read_fails_without_journal`

**Found by** the tester of commits, a model. 3 to 7% of reads failed under `journal_size = 0`.

**Cause.** A read that was sent to a replica too early runs again, and its request had been dropped.

**Fix.** A read is kept until its client has had some of the reply. It is at most 64 KiB.

**Test.** `TestAReadThatWasTooEarlyNeedsNoJournal` in `internal/relay`.
