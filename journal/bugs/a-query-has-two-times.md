# One Query had two values of `statement_timestamp()`

Status: fixed
Cases: `query_has_two_statement_times`, `query_after_a_failover_has_two_times`, `savepoint_in_a_whole_query_loses_a_channel`, `whole_query_misses_a_held_cursor`, `script_of_two_transactions_pins_for_good`, `script_of_two_transactions_cannot_unlisten`

**Found by** a tester, a model, with a checker of clients' records and no fault. Two rows of one Query had different stamps if a `SAVEPOINT`, `LOCK`, `COMMIT` or `EXECUTE` stood between them, and a `DELETE ... WHERE at < statement_timestamp()` removed the row that its Query had just stamped.

**Cause.** The proxy cuts a Query wherever it must step in, and a server reads the clock once for each message. Only `current_query()` had a rule against that.
By reading, the same time is also `now()` in each transaction that begins within the Query, and what a deferred trigger sees. Both were then shown.

**Fix.** The analysis notes which clocks a statement may read, through defaults, triggers, prepared statements and uncommitted tables too. `effects.OneTime` finds the stretch from the first statement that reads the wall clock to the last that calls `statement_timestamp()`.
If the proxy need not step in there, its statements are tied, and go in one piece. So `BEGIN; INSERT ...; INSERT ...; COMMIT` keeps its marker and its replay.
Otherwise the Query goes whole, as [one that may call `current_query()`](audit-trigger-stores-another-query.md) does, or gets 0A000 if it needs a stand-in or has a statement that `effects.FollowedWhole` does not allow. A replay that would have to cut a tied stretch gets 40001.

**Cost.** Such a whole Query with transaction control or `LOCK` gets 08007 at a failover. Agents of an older release do not mark stored code.

**Wrong guess.** That a refusal could come as late as the other checks of a statement's needs. A refusal waits for the replies to all that has been sent and then runs its step again, and that step gave the backend an `EXECUTE`'s statements each time. The session never ended.

**Tried and not kept.** The first fix sent any such Query whole, and also one that read `now()` on both sides of a `COMMIT`. A tester, a model, found four regressions. The proxy never learned of a savepoint, so a later `ROLLBACK TO` undid no `LISTEN`. `CLOSE ALL` missed a cursor that the proxy kept. And ordinary scripts on tables with `DEFAULT now()` were pinned for good, or refused for an `UNLISTEN`.
So only listed kinds of statement go whole, and `now()` alone keeps no Query whole. Joining only the tied stretch would change which statement each place in the text stands for, throughout the relay, and has not been tried.
The first two also showed with `current_query()`, and always had. Such a Query may still leave a savepoint, but is refused while the proxy keeps a cursor, and bars `LISTEN` and `UNLISTEN` in its transaction.

**Left.** Each transaction of a Query has its own `now()`, where a server gives them one. That is the lesser harm, since nearly every table has such a default. `RESET ALL`, `PREPARE` or `EXECUTE` in a whole Query can still pin its session.
`now()` in a Query's first transaction is the time of the proxy's own `BEGIN`, a moment before `statement_timestamp()`, where a server gives both the same value. Only a write with no marker escapes that. So a Query goes that way if it stores the one and may then choose rows by the other, and otherwise the two stored values can differ. Free text that calls the function is not seen.
