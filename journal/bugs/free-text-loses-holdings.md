# Free text lost its locks and temporary tables

Status: partly fixed

**Found by** the tester of clients, a model. Two sessions got one advisory lock through a spliced filter, and a row for a temporary table landed in its lasting namesake. Held cursors, `LISTEN` and `PREPARE` were lost too. No fault was needed.

**Cause.** Only settings were read back after free text, so the session was not pinned and its backend was scrubbed.

**Fix** (`relay/freetext.go`). The epilogue asks for holdings, channels and prepared statements. Holdings pin as usual, a channel pins for good, and a statement becomes the session's.
Text that is not in plain sight is also followed by such a question within its transaction. If the backend is then lost with something that would have lasted, the session ends with 08006.

**Wrong guess.** A pin does not keep a prepared statement, since the proxy answers for names that the session lacks.

**Cost.** One reading of `pg_locks` for each such statement, and one for its transaction. A role that may not read it is pinned. The server does not tell a transaction's advisory lock from a session's, so a failover ends a session whose open transaction has one beside free text.
These pins are learnt afterwards, so they can exceed the limit on pinned sessions.

**Left.** `UNLISTEN`, `DEALLOCATE`, `setseed` and `LOAD` in free text are not noticed. A statement that it prepares gets 26000 until its transaction has ended. The open case `free_text_is_not_followed` shows all five. What a deferred trigger's free text takes is lost untold if the commit's reply is lost. The open case `trigger_state_lost_with_a_commits_reply` shows that.

**Test.** The scripts on free text of `TestStateIsReadBackOrItsUseFails`, and `TestFreeTextLosesNothingUntoldWithItsBackend`.
