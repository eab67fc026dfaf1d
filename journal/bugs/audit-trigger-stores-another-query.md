# `current_query()` gives the proxy's text

Status: open
Cases: `audit_trigger_stores_another_query`

**Found by** the tester of clients, a model. A trigger stores `current_query()`, and is deferred, or its statement was rewritten or is one of several in a Query. It stores other text than the client sent.

**Cause.** The function returns `debug_query_string`, which is the text of the message that the backend is running. No SQL sets it. So the client's text can be had only by sending just that, and each of the three differences holds up a promise:

| The backend runs | With the client's text |
|---|---|
| One piece of a Query (internal/relay/simple.go) | A `COMMIT` within it has no marker, so its outcome is unknown at a failover |
| A stand-in for `lastval` and the like (sequences.go) | The call gives the backend's value, which may be another session's |
| `SET CONSTRAINTS ALL IMMEDIATE` (deferred.go) | The trigger runs after the marker, which has settled how the commit waits for the standbys |

**Options that lost.** Neither was built. A namesake of the function cannot come ahead of `pg_catalog` in a trigger with a search path of its own.
To refuse such a statement would fail each `BEGIN; INSERT ...; COMMIT` on an audited table, every time, for the sake of a column that now holds what the server did run.

**Test.** The case, as an expected failure.
