# The built-in database answered some SQL differently from PostgreSQL

Status: fixed
Cases: `builtin_constraints_not_kept`, `builtin_copy_misreads_data`, `builtin_limit_locks_everything`, `builtin_queries_answer_wrongly`, `builtin_times_read_wrongly`

**Found by** the tester of the built-in database, a model. It stored rows that broke a constraint, locked a whole queue for one job, misread `COPY` data, and gave wrong times.

**Cause.** Each is a corner that the random comparison with PostgreSQL never generates.

**Fix.** Each gets PostgreSQL's answer, or a refusal.

| Fault | Now |
|---|---|
| A check or default was kept as deparsed text, which drops parentheses. Grouped expressions were compared so too | The parse tree is kept and compared. Text from an earlier release is still read, with whatever it has lost |
| A time in a default or check was read anew in each session's zone | It is fixed when the table is defined |
| Equal arrays had different hashes. `DROP INDEX` removed a constraint | Elements are made canonical. It gives 2BP01, and [for an earlier release's tables too](builtin-old-tables.md) |
| A subquery ran to its end under a `LIMIT`, and volatile outputs ran before the sort | A subquery runs as far as it is read, and those outputs wait for the sort |
| A sort key that is also an output was evaluated twice. So was a grouping key | It is evaluated once. A volatile grouping key gets 0A000 |
| `IN` on `real` compared as double precision. `abs(real)` and `extract` of a date fell back on other forms, in a map's order | PostgreSQL's rule, and forms of their own |
| Skipped and repeated hours were left to Go. A date became a timestamp by way of the session's zone. Intervals were divided by multiplying | PostgreSQL's rules |
| `substring` with a pattern, `'1-2'` as an interval, `HEADER MATCH`, lines that end in a carriage return, `FOR SHARE FOR UPDATE` | 0A000 |

The cost is those refusals, and that an earlier release cannot write to a table with a default or a check that this one has defined.

**Test.** `TestCornersAnswerAsPostgreSQL`, `TestWhatWouldBeMisreadIsRefused`, `TestCopyReadsItsDataOrRefusesIt` and `TestALimitLocksOnlyTheRowsThatItReads` in `internal/minidb`.
