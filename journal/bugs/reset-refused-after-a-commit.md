# A call whose row was stored raised "nothing took effect"

Status: fixed
Cases: `asyncpg_pool_refusal_after_commit`, `psycopg_deallocate_refused_after_commit`, `psycopg_refusal_after_commit`

**Found by** a reviewer of the code, a model.

**Cause.** Before `pool.execute` returns, asyncpg resets the session, and raises an error of that request as the call's. The proxy refused it like any other, with 57P03 or 53300.
psycopg does the same with the `DEALLOCATE` that follows a statement when its cache is full.

**Fix.** Where it would refuse that reset, the proxy runs it itself, if the session holds nothing on a backend. A `DEALLOCATE` that is all of its transaction needs no backend under either protocol.

**Wrong guess.** The first form trusted a new worker to run the reset again. With a serializable default it did not, and under load 57 stored rows got 40001. It now does at any level.

**Considered.** Always answering the reset in the proxy would spare the wait, but would change what the server sees with no fault.

**Cost.** None on the normal path. Such a call still waits for as long as a refusal would have taken.

**Test.** `TestAPoolsResetIsNeverRefusedForWantOfAServer`, `TestAPoolsResetOutlivesItsBackendAtAnyLevel` and `TestALoneDeallocateNeedsNoServer` in `internal/relay`.
