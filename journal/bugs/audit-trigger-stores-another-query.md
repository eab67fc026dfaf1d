# `current_query()` gives the proxy's text

Status: open
Cases: `audit_trigger_stores_another_query`

**Found by** the tester of clients, a model. A trigger stores `current_query()`, and is deferred, or its statement was rewritten or is one of several in a Query. It stores other text than the client sent.

**Cause**, by reading: the backend runs other text than the client sent (internal/relay/sequences.go, deferred.go, simple.go). The manual does not mention current_query().

**Fix.** None has been tried.

**Test.** The case, as an expected failure.
