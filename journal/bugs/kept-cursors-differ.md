# A cursor that the proxy kept differed from PostgreSQL's

Status: fixed
Cases: `kept_cursor_rounds_floats`, `kept_cursor_after_a_type_changes`, `kept_cursor_commands_differ`

**Found by** a model that tested the feature without having written it.

| How it showed | Cause | Fix |
|---|---|---|
| A binary `FETCH` gave a rounded float | Only the session's own `extra_float_digits` was looked at | The backend is asked |
| An enum kept its old label, and then ended the session | The text of a user's type can change its meaning | Only listed built-in types are kept |
| 55000, 0A000 or 42P03 where PostgreSQL gives none, or another | A rewind counted as a scan, `RESET ALL` as a new encoding, and 42P03 as the proxy's own error | Each is as in PostgreSQL |
| A rollback closed a cursor named `c` | Its name was found within `SELECT` | Only whole words count |

**Test.** The cases, and `TestHoldersAndListenersWithTheDefaults`.

A kept cursor also ignored a reload that changed `bytea_output` or the like. A backend now writes its rows out again once the agent has told of one. `TestWhatOnlyTheServerCanTell` in `test/protocol` shows it.
