# An error after a commit said that the request had had no effect

Status: fixed
Cases: none

**Found by** [the checker](../checker.md#after-the-last-fixes), once. During a failover, `COMMIT AND CHAIN; select lastval() ...` committed, and then got 55000 for a lost value. The manual says of that error that nothing took effect.

**Cause.** The proxy gives 08007 in place of its own errors once part of a request has committed, and passes those that a server would give. A server sends the `COMMIT`'s tag and then the error, and so does the proxy.
But it told the two kinds apart by the code alone, and 55000 is of both. Reading every place that raises an error showed more:

| Error | What was wrong |
|---|---|
| 55000 for a lost or trapped value, a census that failed, or a standby's statistics | It passed for a server's |
| 0A000 for a signal to a shared backend | It never came by that test |
| FATAL 54000, and an internal error in a read | No 08007 came ahead of it |
| Any, after a rolled-back transaction of the request had used dblink or a foreign table | The request counted as undone |
| Any that ended a block | The block's later requests were told that they had committed something too |

**Fix.** Each now gives 08007, and later requests get the cause itself. That costs nothing.

**No bug.** A batch of `COMMIT` and a syntax error can get 08007 in a failover. As one Query it is text that the proxy cannot parse, which may commit. As a pipeline, its `COMMIT` has.

**Test.** Those of `internal/relay/refuse_test.go`.
