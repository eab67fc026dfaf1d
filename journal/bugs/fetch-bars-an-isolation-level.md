# SET TRANSACTION fails after a FETCH from a kept cursor

Status: open
Cases: `fetch_bars_an_isolation_level`

**Found by** a tester of the core, a model, once the checker of clients' records allowed 25001 only where the manual does. The case shows it every time, on PostgreSQL 15 and 18, and so does commit e453cbd.

**Cause.** A query writes out the rows of [a kept cursor](../../docs/session-state.md#held-cursors) if the settings that shape them have changed, and takes the block's snapshot.
`giveUpSnapshot` in `internal/relay/cursoroutput.go` begins the block anew only if that has done nothing else. Otherwise the server refuses a later change of the isolation level.

**Fix.** None has been tried.

**Test.** The case is an expected failure in `test/known`.
