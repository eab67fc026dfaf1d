# A setting that no analysis named was lost

Status: partly fixed
Cases: `temporary_trigger_setting_lost`, `setting_that_no_text_names`, `setting_by_immutable_c_code`

**Found by** a reviewer of the code, a model. A temporary table's trigger set `app.batch`, and other backends gave the old value. The manual allowed the same for free text in dynamic SQL, and for C code behind an operator or a cast.

**Cause.** Only the names in a statement's analysis were read back. The fuller reading after a C trigger took a setting's absence for no change, so it missed a `RESET`, and it did not ask for the role.

**Fix.** That reading now follows free text, volatile C code of an unknown library behind an operator or a cast, and any statement that may meet a trigger, view, rule, policy or default that is temporary or not committed.
It asks for all that the server lists, the role, and each custom name that the session has or that stored code or the client's text spells. Where a name could be another, the session's read of it gets 55000.
A value from the configuration files is known by its hash, so it does not become the session's own.

**Options that lost.** Both were only argued. Reading when the pin ends misses `ON COMMIT DROP`. Refusing every name that was not asked for would fail a migration that splices a table's name and later adds a reader, so names that stored code has come to read are let through.

**Cost.** Two readings of `pg_settings` in each such transaction. Plain temporary tables cost nothing.

**Left.** No SQL lists custom settings. So one that no text spells was lost if its first reader was stored afterwards, until [that read was refused](../hidden-state.md#custom-settings). C code that is labelled immutable, or runs behind an index, was trusted, until [its library's imports were read](../c-code-and-settings.md).

**Test.** The scripts on temporary objects and free text of `TestStateIsReadBackOrItsUseFails` in `test/protocol`, and `TestRandomChangesThatNoTextShows`. The case `setting_by_stable_c_code` has a C operator.
