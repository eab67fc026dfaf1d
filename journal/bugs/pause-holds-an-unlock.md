# PAUSE held the unlock that it waited for

Status: partly fixed
Cases: `pause_waits_for_a_lock_it_holds_up`, `pause_beside_busy_lock_holders`, `pause_waits_for_another_paused_proxy` (open)

**Found by** the tester of clients, a model. One session waited for another's advisory lock. `PAUSE` held every client for a minute, and failed.

**Cause.** The unlock was a new transaction, and the wait a running one.

**Fix.** Sessions with advisory locks go on while a statement of their database that may wait for a lock has run for a second. Once nothing runs, nothing starts.
A proxy knows only its own waiters, so a holder on another proxy that is paused too is still held.

**Wrong guess.** At first a second was enough for any waiter. The fix's tester, a model, showed that holders who take turns at another lock then let each other go on for ever.
A waiter that is a holder itself now counts after 5 s. Holders whose turns keep each other waiting longer than that still make `PAUSE` fail.

**Cost.** Until `PAUSE` can return, such sessions may run any transaction.

**Test.** A part of `TestConsole` in `test/operate`, and the last two cases.
