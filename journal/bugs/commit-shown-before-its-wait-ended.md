# A client was shown a commit whose wait had been cut short

Status: fixed
Cases: `procedure_commit_seen_early`, `procedure_local_commit_seen_early`, `commit_prepared_seen_early`, K10, D15, D14 (through a proxy)

**Found by** a review of commit 3599dc4, and in the developers' own notes. With replication stalled, a second client counted a row that the failover then lost.

**Cause.** PostgreSQL shows a commit at once if a timeout, a signal or `synchronous_commit = off` ends its wait for the standbys. Only the committer's own reply was guarded.

**Fix.** An ordinary commit's marker lifts the timeouts and sets `synchronous_commit`. Around a statement that commits by itself or sends a signal, every proxy holds the primary's replies.
Such a `CALL` takes 5.5 ms in place of 3.1, and others' transactions over twice as long meanwhile: see [cut waits](../cut-waits.md). A signal from a direct connection [still does it](direct-connections-cut-waits.md).

**Test.** `TestNoCommitIsShownWhoseWaitWasCutShort` in `test/commit`, and `TestRepliesAreHeldForAsLongAsAnExposureLasts` in `internal/control`.
