# A deferred trigger's notice is lost with its commit's reply

Status: fixed
Cases: `commit_notice_lost`, D52 (the notice)

**Found by** the transcripts, with the connection cut. The commit is acknowledged, and the notice that its trigger raised is not shown.

**Cause.** The commit left in the same packet as the statement that fires the triggers, and only the backend had the notice.

**Fix.** If a deferred trigger may raise a notice, the commit waits for that reply. A loss then comes before the commit, and the replay raises the notice again. Others do not wait. A first version waited for every user's function, and so a connection that broke there cost a 40001 where the commit used to go through.
Triggers that can defer more run within the commit, so its client gets 08007 if that reply is lost.

The case had required that the transaction commit while its replies were lost, which can no longer happen. It now waits for the trigger to have run, and also demands that the transaction be carried over.

**Test.** `TestACutCommitKeepsItsTriggersNotice` in `test/commit`. The transcripts no longer allow for a lost notice.
