# After a refused Parse, a Bind ran the statement before it

Status: fixed
Cases: `refused_parse_leaves_the_older_statement`, `php_runs_the_statement_before`

**Found by** a tester (a model). A pipeline on a full pool, and PHP's `pg_prepare` in an outage, deleted the row that they meant to read.

**Cause.** The unnamed statement was dropped only once its successor had a backend. A server drops it as the Parse begins.

**Fix.** Whenever the proxy fails a batch that has a Parse of the unnamed statement, it drops that statement. That includes a Parse that was lost with its backend.

**Test.** Those cases, in `test/known/fixed`.
