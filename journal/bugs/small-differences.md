# A deferred trigger's notice is lost with its commit's reply

Status: open
Cases: `commit_notice_lost`, D52 (the notice)

**Found by** the transcripts, with the connection cut. The commit is acknowledged, and the notice that its trigger raised is not shown.

**Cause.** Only the backend had it, so no fix could bring it back.

**Test.** An expected failure in `test/known`. The transcripts with the tag `notice` allow for it.
