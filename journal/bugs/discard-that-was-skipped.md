# A function ran by another session's plan, though a discard had been sent

Status: fixed
Cases: `failed_batch_leaves_anothers_plan`, `early_read_leaves_a_stale_plan`

**Found by** a tester, which is a model. Under load 2% to 3% of calls gave midnight in another session's time zone, mostly in sessions that had had no error. And a new session read a rate from before an acknowledged commit.

**Cause.** A backend's plans were recorded as a session's own when its `DISCARD PLANS` was sent. In the middle of a batch an earlier error has the server skip that, and reads were already stacked behind it.
Likewise, a read that had reached a standby too early was dropped and run again, but the plan into which it had folded old rows stayed that session's own.

**Fix.** A discard is owed until the server has answered it. Only what is sent ahead of the next Sync counts on it, since that is skipped too. Anything later sends one of its own.
On a replica, a plan that may hold a value of its moment serves one transaction.

**Only argued.** To stack nothing behind such a request would have needed the same rule for pipelines, stacked writes and those who follow a commit.
To doubt the plans when a read turns out too early comes too late: it has often left its backend by then, and a cancel or a timeout drops it with no such finding.

**Cost.** A session that has a replica's backend to itself now plans such code at each call, as it did wherever backends change hands. The counts of `test/cost` are the same.

**Test.** The cases, in `test/known/fixed`.
