# A cancel that found nothing to stop was forgotten

Status: fixed
Cases: `cancel_lost_at_a_workers_death`, `cancel_lost_within_a_query`, `cancel_overtakes_its_write`

**Found by** a reviewer of the code, and the tester of clients, both models. Cancelled writes ran to their end and committed.

**Cause.** A cancel was acted on once, where it arrived. A new worker might not have the session yet, or not have read the request, and agents gave it no cancel from before its start.
A request that waited in the proxy had no statement to signal. And a server drops a signal that comes before its statement.

**Fix.** A relay keeps the latest 4,096 or more cancels that found no session, with their times, and agents pass on those of the 30 s before a worker's start. The checkpoint says when a request began, and for one still in the socket the kernel does, so a later request is spared.
Every wait in the proxy keeps the cancel for the request's next statement. A signal is repeated until the statement fails, unless its code may trap it.

**Cost.** A statement that cannot be interrupted is signalled about 20 times a second.

**Not covered.** [Two kinds of cancel can still be lost](cancel-overtakes-trapping-code.md).

**Test.** `TestACancelWaitsForItsSessionToArrive`, `TestAWriteThatOutlastsItsCancelIsSignalledAgain` and `TestAQueryStopsThoughItsSignalWasDropped` in `internal/relay`;
`TestACancelOutlivesTheWorkerThatNeverSawIt` and `TestACancelStopsAQueryThatWaitsInTheProxy` in `test/operate`.
