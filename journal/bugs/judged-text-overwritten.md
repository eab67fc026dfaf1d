# The proxy judged SQL text that the next request had overwritten

Status: fixed
Cases: `overwritten_text_replays_elsewhere`, `overwritten_text_ends_session`

**Found by** the tester of clients, a model, with Active Record under load. The pool was full, and a block's first request only prepared a statement.
After a migration and a failover, its insert was replayed into another table. In another run the session was pinned for a statement that was "not understood", and a failover ended it.

**Cause.** A transaction keeps each text that it has judged, as a slice of its input. The proxy answers such a Parse itself, so the transaction had not started,
and the buffer counted as unused. The next request was written over the text.

**Fix.** The buffer is reused only while no judged text is kept. It costs one allocation in such a block.

**Test.** `TestTheNextRequestDoesNotOverwriteATextThatHasBeenJudged` in `internal/relay`.
