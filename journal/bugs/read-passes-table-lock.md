# A read on a replica did not wait for LOCK TABLE

Status: fixed
Cases: `read_passes_table_lock`

**Found by** the tester of SQL, a model. It gave the old value while another session held the lock.

**Cause.** A replica learns of the lock from the log, and nothing flushed that before the commit.

**Fix.** `LOCK` is answered once the quorum has the log, as a first draw on a sequence is. It costs about as much as a commit. The lock of DDL that has yet to commit is not waited for: a read then sees the table as it was.

**Test.** The transcript `a-read-waits-for-a-table-lock`.
