# Steady clients were refused, though each would have been served within 3 s

Status: fixed
Cases: `steady_clients_refused_early`

**Found by** the tester who checks clients' records, a model. Three requests in four of 350 clients got 53300.

**Cause.** A growing queue of over a second was held to half a second if its clients paused between requests, which was taken to mean that they send by their own clock.
A refused client came back after its pause, which renewed the refusal for ever.

**Fix.** Early refusal is gone; commit e453cbd has it, in `internal/pool/overload.go`. [The older rule](../late-refusals.md) stays: a queue is cut only once it has really taken half of `queue_timeout`.

**Guesses that lost.** Counting a queue's clients, to see how long it could get. Idle sessions spoil that count, and so do long pauses: 4,000 clients that pause for 5 s also settle at 3 s.
Every application is a fixed number of clients, and only the wait itself shows where they settle.

**Cost.** In a true overload a request waits longer for its answer or refusal. In the pool's model, at twice the capacity, the longest wait is 5.1 s where it was under 2, and 8.5 s with a failover where it was under 3. As many are served.

**Tests.** `TestSteadyClientsAreNotRefused` in `internal/pool`. Three tests there asserted the early refusal, and now [assert the older rule](../loosened-tests.md).
