# After a worker's death, the next request gave up early

Status: fixed
Cases: `inherited_wait_counts_against_next_request`

**Found by** the tester of the core, a model. It got 57P03 or 08007 after under 3 s.

**Cause.** A new worker goes on inside a Query, and so never saw that the request runs anything. It took it for a driver's Parse, whose wait counts towards the next request.

**Fix.** An inherited request counts as whole. That costs nothing.

**Test.** `TestARequestIsNotChargedWithTheWaitOfOneThatOutlivedAWorker` in `internal/relay`.
