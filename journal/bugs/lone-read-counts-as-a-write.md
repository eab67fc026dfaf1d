# A lone serializable read got 40001 in a failover

Status: fixed
Cases: `lone_serializable_read_refused`

**Found by** the tester of the core under load, a model. The read called a function, and its client had seen nothing.

**Cause.** On the primary such a read is sent with a marker, in case the function has just been replaced. That also made it count as a serializable transaction, which is never replayed.

**Fix.** What the request was judged to be decides that, and not how it is sent. The marker still says whether it committed anything.

**Test.** `TestALoneReadThatCallsAFunctionRunsAgainAtAnyLevel` in `internal/relay`.
