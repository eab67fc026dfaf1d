# Pinned sessions took every backend

Status: fixed
Cases: `pins_take_every_backend`

**Found by** a tester, a model. On a budget of 8, eight transactions each made a temporary table before any committed. All were then pinned, and another role got 53300.

**Cause.** The cap counted a session only once its transaction had ended.

**Fix.** It also counts the open transactions that have run a statement which may pin.

**Cost.** At most three quarters of a share run such transactions at once, even if they leave nothing. The others wait, and get 53300 after `queue_timeout`.

**Test.** `TestOpenTransactionsCountTowardsTheCapOnPins` in `internal/relay`.
