# A function makes the count of another advisory lock unknown

Status: open
Cases: `function_spoils_a_locks_count`

**Found by** a tester of the core, a model, with the checker of clients' records. A session had taken a lock by a plain statement, and had later run free text. After a failover it still had the lock,
and its next statement that might free it got FATAL 08006. A function that takes and frees another key does the same. The case shows it every time, on PostgreSQL 15 and 18, and so does commit e453cbd.

**Cause.** After code that may take or free a lock, `gotLocks` in `internal/relay/advisory.go` reads the session's locks from `pg_locks`, which has no counts. It marks all of them as uncounted,
also those that the code has not touched. [The manual](../../docs/session-state.md#advisory-locks) admits that only for a lock that the code has taken.

**Fix.** None has been tried. The proxy would have to know which keys the code can use, or read the counts from the backend.

**Test.** The case is an expected failure in `test/known`.
