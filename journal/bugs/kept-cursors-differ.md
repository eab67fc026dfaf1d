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

**Left.** A kept cursor ignores a reload that changes `bytea_output`. It has no case.
