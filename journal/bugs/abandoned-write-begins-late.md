# A write began long after its client had given it up

Status: fixed
Cases: `abandoned_write_overwrites_a_later_one`

**Found by** a tester (a model). With `statement_timeout` of 1 s, JDBC hung up after 3 s and wrote a newer status through another proxy. The first write began 4 s later, and overwrote it.

**Cause.** `statement_timeout` starts on the backend, and a request whose client has gone keeps its place, since a server runs what it has been sent.

**Fix.** Such a request is dropped once it has waited for longer than its `statement_timeout`. Without one it stays, as a write that waits for a lock does on a server. Our first try saw no hang-up: a kept connection stays open for the work that is left.
The tester's case used JDBC on a full pool, and gave no verdict on a loaded machine. The one in CI holds the write by `PAUSE`.

**Test.** That case, in `test/known/fixed`.
