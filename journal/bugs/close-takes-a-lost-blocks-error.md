# A driver's Close took a lost transaction's error, and the application hung

Status: fixed
Cases: `cursor_close_gets_the_error`

**Found by** the tester of the applications, a model. A portal's Close and Sync were under way at a failover, and got 40001. pg-cursor drops an error once its cursor is done, and the application's last `read()` never returned.

**Cause.** [A lost block's error](driver-rolls-back-unheard.md) was kept from a driver's own Query, but a Close that had been sent to the backend was owed it like any statement. Outside a block, even a later Close got it.

**Fix.** If the client waits only for Close messages, they are read again after the loss and succeed, and the block's next statement gets the error. An implicit transaction that has only read, below repeatable read, has nothing to commit, so its Close and Sync succeed too.

**Left.** An implicit transaction that may have written must fail at its Close or Sync, as its commit could on any server.

**Test.** `TestACloseLeavesALostBlocksErrorForTheApplication` and `TestOnlyALostWriteFailsTheCloseOfItsPortal` in `internal/relay`.
