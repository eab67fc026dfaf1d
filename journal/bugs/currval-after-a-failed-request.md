# `currval` got 55000 after a failed request

Status: no bug
Cases: none

**Found by** a tester, a model, once, as a lead.

**Tried.** `currval` or `lastval` after a duplicate key, an error in a block, in a savepoint, in a Query's later statement, after a `COMMIT` within a Query or a `DO`, and after a `statement_timeout`. Each gave the last value drawn, on PostgreSQL 18.

**Why it is taken for no bug.** A request that fails because its backend is lost, as with 40001 or 08007, takes the values that it drew with it. The 55000 then is [the documented one](../../docs/errors.md). That the tester met this is inferred, and was not traced.
