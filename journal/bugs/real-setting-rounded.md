# A real setting moved with six digits

Status: fixed
Cases: `real_setting_is_rounded`, `real_setting_from_stored_code`

**Found by** a reviewer of the code, a model. `pg_trgm.similarity_threshold = 0.6666666` became 0.666667 on other backends, and a search found other rows.

**Cause.** The server prints a real setting with `%g`, in `pg_settings` too. No SQL gives more.

**Fix.** The proxy notes the numerals that the transaction gave to the setting, and keeps the one that the server's value picks out. If there are two, or the statement itself computed a module's setting, or code has left one that shows five digits or more, or has a constant of over six, the session keeps its backend.

**Wrong guess.** At first a function that passed its argument to `set_config` pinned every caller, and so did a `SET` with a `RESET ALL` in one transaction. The tester of session state, a model, found both. "real settings that must not pin" shows them.

**Cost.** Such a session is pinned until it ends.

**Later.** At first a value that code computes or reads from a table was taken to be as short as it looks. [It now pins](state-that-is-not-read-back.md).

**Test.** "real settings" and "a real setting from stored code" of `TestStateIsReadBackOrItsUseFails` in `test/protocol`.
