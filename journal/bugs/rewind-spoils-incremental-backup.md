# An incremental backup from a rewound node brought deleted rows back

Status: fixed
Cases: `rewind_spoils_incremental_backup`

**Found by** the tester of the operator's tools, a model. Every tool succeeded, and the restore had 9,966 rows too many.

**Cause.** A rewind kept `pg_wal/summaries`. The one that spanned the fork had a lost truncation, and so listed no earlier change beyond the cut.

**Fix.** If any summary leaves the surviving history, the rewind removes them all. To keep the earlier ones would have the server go on from log that it may no longer have.

**Cost.** The node summarizes its log again. It refuses an incremental backup on a base that is older than that log.

**Test.** The case.
