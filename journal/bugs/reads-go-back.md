# A row that a session had read on a replica was missing on the primary

Status: fixed
Cases: `reads_go_back`, K11

**Found by** a review of commit 3599dc4. With a committing backend paused, a session selected a row and its `UPDATE` of that row found none.

**Cause.** A standby shows a commit once it has replayed it, and the primary only when the committer wakes from its wait.

**Fix.** A session keeps the position that its reads can have seen, and waits until the primary shows as much. A write straight after a read waits about 1 ms in up to a third of cases, and more beside a long transaction: see [visible commits](../visible-commits.md).

**Test.** `TestThePrimaryShowsASessionWhatAReplicaHasShownIt` and `TestReadsDoNotGoBackUnderSessionConsistency` in `test/commit`.
