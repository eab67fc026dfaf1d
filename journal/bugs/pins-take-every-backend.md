# Pinned sessions took every backend

Status: fixed
Cases: `pins_take_every_backend`, `pin_cap_deadlocks_lock_holder`

**Found by** a tester, a model. On a budget of 8, eight transactions each made a temporary table before any committed. All were then pinned, and another role got 53300.

**Cause.** The cap counted a session only once its transaction had ended.

**Fix.** It also counts the open transactions that have run a statement which may pin.

**A bug of that fix.** The second tester of the proxy, a model, had a transaction that held a row lock wait for the cap, behind others that waited for its lock. All stood still for 9.5 s, and got 53300.
So only a transaction's first statement now waits for the open ones. Transactions that begin with another statement, and all come to pin at once, can then pass the cap. Two tries at that left the other role its backend.

**Cost.** At most three quarters of a share run such transactions at once, even if they leave nothing. The others wait, and get 53300 after `queue_timeout`.

**Test.** `TestOpenTransactionsCountTowardsTheCapOnPins` and `TestATransactionThatMayHoldLocksDoesNotWaitForOthersThatMayPin` in `internal/relay`.
