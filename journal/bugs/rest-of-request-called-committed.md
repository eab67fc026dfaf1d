# A request was called committed though its rest never ran

Status: fixed
Cases: `rest_of_request_called_committed`

**Found by** the tester of clients, a model. A worker died during the first COMMIT of a Query with two transactions. The client got 08007 with "Do not run it again", and the second never ran.

**Cause.** Both recoveries spoke only of the interrupted transaction, though an error skips the rest of its request.

**Fix.** If statements follow, or may, the 08007 says that the rest took no effect.

**Cost.** None.

**Test.** `TestARequestIsCalledCommittedOnlyIfAllOfItRan` in `internal/relay`.
