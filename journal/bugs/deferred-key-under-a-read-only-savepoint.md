# A commit fails if an open savepoint is read-only and a foreign key is deferred

Status: open

**Found by** the independent checker's random sessions. Commit 72a1acf has it too.

**Cause.** The proxy fires deferred triggers ahead of its marker, and so within the open savepoint. A COMMIT would end the savepoint first. The key's check locks a row, which gives 25006 there. Nothing commits.

**Case.** `deferred_key_under_a_read_only_savepoint`. No fix has been tried.
