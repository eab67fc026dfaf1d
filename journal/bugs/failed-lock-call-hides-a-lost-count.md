# A lock call that failed made a lost count pass for a known one

Status: fixed
Cases: `failed_lock_call_hides_a_lost_count`

**Found by** the tester of replays, a model. A session had taken an advisory lock twice, and a failover took it again once. After a bound `pg_advisory_lock` had timed out, its first unlock freed the lock with no 08006, so a job had two holders.

**Cause.** The error skipped the list of locks behind the statement, so the transaction ended with an empty list. The next check took that for a known list with no uncounted lock, and cleared the mark.

**Fix.** An empty list that is in doubt clears nothing. Until the backend has listed its locks again, any call that may free one ends the session.

**Cost.** After such an error, an unlock of another lock ends the session too, where it has a lock of unknown count from before a failover.

**Test.** The case.
