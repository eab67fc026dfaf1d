# An error came while no request was open, and was taken for a notice

Status: fixed
Cases: `pipeline_error_taken_for_notice`, `asyncpg_idle_after_outage`

**Found by** the tester of the clients, a model. A psycopg pipeline reported success with no row stored. An idle asyncpg session was lost after an outage.

**Cause.** Outside a block, a started transaction was always taken to owe its client a reply. After a Flush it does not. libpq passed the 40001 to its notice handler, and the Sync got a plain ReadyForQuery.

**Fix.** The error is kept for the next message that expects a reply, Sync included. That costs nothing.

In one run, psycopg 3.1.7 raised `IndexError` in place of the 40001. Its source expects one result for a Sync, and finds two if an error there comes very quickly. The application still gets an exception.

**Test.** `TestAnErrorWaitsForAMessageThatExpectsAReply` in `internal/relay`.
