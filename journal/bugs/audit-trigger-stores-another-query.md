# `current_query()` gives the proxy's text

Status: partly fixed
Cases: `audit_trigger_stores_another_query`

**Found by** the tester of clients, a model. A trigger stores `current_query()`, and is deferred, or its statement was rewritten or is one of several in a Query. It stores other text than the client sent.

**Cause.** The function returns `debug_query_string`, which is the text of the message that the backend is running. No SQL sets it. So the client's text can be had only by sending just that.

**Fix.** The analysis tells which statements may call it, and those are sent as written where that is safe:

| The backend ran | Now | Cost |
|---|---|---|
| `SET CONSTRAINTS ALL IMMEDIATE`, for a deferred trigger | The commit fires it. A write outside a block commits by itself | The fleet holds replies meanwhile. Outside a block it gets 08007 at a failover |
| A stand-in for `lastval` or `currval` | None, if the backend has all of the session's values, as it does within the transaction that drew them | A Parse for each Bind |
| A replay's text, with a kept value or a guard | There is no such replay | 40001 at a failover, if the client has seen an id or a time that the statement made |

**Left.** Each of these holds up a promise:

| The backend runs | With the client's text |
|---|---|
| One piece of a Query | A `COMMIT` within it has no marker, and nothing can be read back before it. A write that follows it would have no verdict either |
| A stand-in for a value of another backend's, or for a PID | The call fails with 55000, or gives the backend's PID. `INSERT` and then `lastval()` outside a block would fail whenever the pool is busy |
| `COMMIT`, however the client spelt that | Only a deferred trigger sees it. The test showed this; the client's own message is not forwarded, and that was not changed |

**Options that lost.** Neither was built. A namesake of the function cannot come ahead of `pg_catalog` in a trigger with a search path of its own.
To refuse such a statement would fail each `BEGIN; INSERT ...; COMMIT` on an audited table, every time, for the sake of a column that now holds what the server did run.

**Test.** `TestATriggerStoresTheTextThatItWouldDirectly` in `test/commit`. The case shows a Query in pieces, as an expected failure.
