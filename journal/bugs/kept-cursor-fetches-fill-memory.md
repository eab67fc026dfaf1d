# A kept cursor's rows had no back-pressure

Status: fixed
Cases: `kept_cursor_fetches_fill_memory`

**Found by** the tester of clients, a model. One Query fetched a small held cursor hundreds of times, and its client did not read. The proxy held all those rows, and its worker could be ended as hung.

**Cause.** The proxy waited for a slow client only between messages, and in a transaction with a backend kept its own replies until the request's end.

**Fix.** Each `FETCH` from a kept cursor first sends on a large backlog, and waits for the client to take it.

**Cost.** None.

**Test.** The case.
