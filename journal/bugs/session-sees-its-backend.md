# A session saw its backend's state in place of its own

Status: fixed
Cases: `lastval_after_drop_sequence`, K16, K17, D13, D23

**Found by** a review of commit 3599dc4, and by PostgreSQL's regression suite. `lastval()` outlived its sequence, statistics left out the replicas' reads, and `pg_prepared_statements` and `pg_listening_channels()` described the backend.
A `RESET` inside a function went to the server's default, and a `DEALLOCATE` there did nothing.

**Cause.** The proxy passed these statements on as they were.

**Fix.** [Stand-ins](../introspection.md) answer for the session, and what cannot be done gets 0A000 or 40001. Reading the statistics of 5,000 tables takes 1 s in place of 54 ms. [A few silent differences](small-differences.md) are left.

**Test.** `TestStatisticsCountTheReadsOfEveryNode` in `test/protocol`, and its transcripts `lastval-goes-with-its-sequence`, `prepared-statements-are-the-sessions`, `listening-channels`, `deallocate-inside-a-function` and `a-reset-within-a-function-returns-to-the-startup-value`.
