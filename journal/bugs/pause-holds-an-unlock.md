# PAUSE held the unlock that it waited for

Status: fixed
Cases: `pause_waits_for_a_lock_it_holds_up`

**Found by** the tester of clients, a model. One session waited for another's advisory lock. `PAUSE` held every client for a minute, and failed.

**Cause.** The unlock was a new transaction, and the wait a running one.

**Fix.** Sessions with advisory locks go on while a statement of their database that may wait for a lock has run for a second. Once nothing runs, nothing starts.
A proxy knows only its own waiters, so a holder on another proxy that is paused too is still held.

**Cost.** Until `PAUSE` can return, such sessions may run any transaction.

**Test.** A part of `TestConsole` in `test/operate`.
