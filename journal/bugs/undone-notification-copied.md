# A listener got a notification that ROLLBACK TO had undone

Status: fixed
Cases: `rolled_back_notification_delivered`

**Found by** a reviewer of the code, a model. After a crash it came from the copy in the WAL.

**Cause.** The copies were given up when a `ROLLBACK TO` was sent, by code that passes over every statement of a failed block.

**Fix.** They are given up when the server says that it has succeeded.

**Cost.** A listener that misses such a commit ends with 08006, as after any other `ROLLBACK TO`.

**Test.** `undoneNotification` in `TestAdvisoryLocksAcrossAFailover`.

**Later** the case reached no verdict in half of its runs. It finds the proxy's listening backend by `LISTEN` or `pg_locks` in its last query, and the fix for a revoked view had changed that query to `pg_lock_status()`.
The query now gives the function the view's name as an alias. The case, unchanged, then passed five runs of five.
