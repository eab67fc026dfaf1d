# A request that only prepares hides its statement's errors while the pool is full

Status: open
Cases: `lone_parse_on_a_full_pool`

**Found by** a reviewer of the tests, a model. With every backend in an open transaction, a Parse that names a wrong column succeeds. The error comes when the statement runs.

**Cause.** Once a pool has not moved for 100 ms, the proxy answers such a request itself, since a program with one thread would otherwise wait for its own transactions.

**Turned down.** [A backend that is kept free, and a list of statements that are known to parse](../replay-order.md#the-same-program-another-deadlock). A refusal stops pgbench in prepared mode when it has more clients than backends.
