# Free text lost its locks and temporary tables

Status: fixed
Cases: `stored_text_is_not_followed`, `seed_by_unseen_code`, `hidden_text_pins_only_for_a_change`, `spelt_command_is_overlooked`, `free_text_is_not_followed`, `trigger_state_lost_with_a_commits_reply`

**Found by** the tester of clients, a model. Two sessions got one advisory lock through a spliced filter, and a row for a temporary table landed in its lasting namesake. Held cursors, `LISTEN` and `PREPARE` were lost too. No fault was needed.

**Cause.** Only settings were read back after free text, so the session was not pinned and its backend was scrubbed.

**Fix** (`relay/freetext.go`). The epilogue asks for holdings, channels and prepared statements. Holdings pin as usual, a channel pins for good, and a statement becomes the session's.
Text that is not in plain sight is also followed by such a question within its transaction. If the backend is then lost with something that would have lasted, the session ends with 08006.

**Wrong guess.** A pin does not keep a prepared statement, since the proxy answers for names that the session lacks.

**Cost.** One reading of `pg_locks` for each such statement, and one for its transaction. A role that may not read it is pinned. The server does not tell a transaction's advisory lock from a session's, so a failover ends a session whose open transaction has one beside free text.
These pins are learnt afterwards, so they can exceed the limit on pinned sessions.

**Statements.** Text that is not in plain sight is followed by a reading of the session's prepared statements, so `PREPARE` and `DEALLOCATE` hold at once. The backend's own copies are parsed again, since `DEALLOCATE ALL` used to take the proxy's marker and give 08007. That costs a round trip and those parses for each such statement.

**What cannot be read back.** If a constant, a parameter or the code on the way spells `setseed` or `LOAD`, the session is pinned. A listener gets 0A000 for `UNLISTEN` there.

**At the commit.** A deferred trigger's text runs after the last question. If the commit may have survived and the epilogue is lost, the session ends with 08006.

**Left at first.** Those three commands are missed in text that comes from a table or is computed, or in a function that the text calls. No SQL shows the seed, and a draw after the text cannot tell `setseed` from a call of `random`. Nor does any list the loaded libraries.
So only a pin for every such text would do, which [was tried, and broke ordinary work](state-that-is-not-read-back.md). To find an `UNLISTEN`, the backend would have to listen on the session's channels through the commit, and its notifications be merged with the hub's. That was not built.

A later tester, a model, found that a constant's `UNLISTEN`, `SET seed` or `LOAD` was also missed behind a `--` comment, or behind `BEGIN` in a `DO`. `effects/giventext.go` now knows both, and `THEN`, `ELSE` and `LOOP`.
At first those words counted anywhere, and the next tester's "mute them, then unlisten later" was refused. They now count only in a value that has `END` or a comment behind a semicolon.

**Test.** The scripts on free text of `TestStateIsReadBackOrItsUseFails`, `TestFreeTextLosesNothingUntoldWithItsBackend`, and the cases.

**Later.** The search is gone, and [all three are proved from the backend](../hidden-state.md).
