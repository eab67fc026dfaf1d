# A setting that nothing made gets 55000 after free text

Status: open
Cases: `unset_setting_after_stored_text`; fixed: `unset_setting_after_free_text`, `unset_setting_after_a_staging_table`

**Found by** the tester of session state, a model. After a function with `EXECUTE format('... %s', x)`, `current_setting('app.debug', true)` got 55000 where commit e453cbd gives NULL. So did a read within `nullif`, one after `DISCARD ALL`, one beside its own `set_config`, and an `ADD COLUMN` with such a default. A block that makes a view and goes on does the same, if any stored code can make settings that it does not spell.

**Cause.** It is a cost of [the fix for settings made out of sight](setting-made-out-of-sight.md). The text could have made any name, and only names that were known then were read back. Readers in stored code, such as policies and triggers, are not refused. Nor is a session whose first free text comes after its proxy has seen the name read.

**Fix**, of two parts. Text that is in plain sight makes no name that it does not spell: the client's constants and parameters, which one function splices unchanged, and which have no call in them.
And `LIKE` or a column's new name leads to no code if the table's columns and insert triggers run none. The tester of clients, a model, found those two.

**Left.** Text that is stored, computed or passed through a second function, text with a call or [anything that may hide one](free-text-taken-for-plain.md), and a block that makes a view, a trigger or a default with a user's function.

**Options that lost.** Both were only argued. To let the read through brings back a wrong answer, which is worse. To ask the backends that ran the text needs them to be alive and free.

**Test.** "free text that is in plain sight" and the script on a staging table, of `TestStateIsReadBackOrItsUseFails`. The open case is an expected failure in `test/known`.

**Later.** [The backend is asked](../hidden-state.md#custom-settings) if one has run all of the session's hidden code. Readers that are stored later are no longer let through.
