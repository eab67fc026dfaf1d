# A listener got a notification that ROLLBACK TO had undone

Status: fixed
Cases: `rolled_back_notification_delivered`

**Found by** a reviewer of the code, a model. After a crash it came from the copy in the WAL.

**Cause.** The copies were given up when a `ROLLBACK TO` was sent, by code that passes over every statement of a failed block.

**Fix.** They are given up when the server says that it has succeeded.

**Cost.** A listener that misses such a commit ends with 08006, as after any other `ROLLBACK TO`.

**Test.** `undoneNotification` in `TestAdvisoryLocksAcrossAFailover`.
