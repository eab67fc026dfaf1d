# A connection closed with no error although its transaction had committed

Status: fixed
Cases: `large_row_then_commit`

**Found by** the tester of commits, a model. A row of 300 kB came before a COMMIT that had to wait.

**Cause.** The end of the row was still held, so the client could be sent no 08007.

**Fix.** The end of a row that was passed on in parts goes out at once. Nothing that can take effect is sent before that. In the async mode it costs one more wait for the quorum.

**Test.** `TestNoCommitIsSentWhileTheClientHasPartOfARow` in `internal/relay`.
