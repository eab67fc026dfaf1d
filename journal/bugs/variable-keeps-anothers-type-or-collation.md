# A variable kept another session's type or collation

Status: fixed
Cases: `type_under_a_computed_setting`, `variable_keeps_a_renamed_collation`

**Found by** the tester of clients, a model. Tenants applied their context by `set_config(key, value, true)` over JSON, and one stored 1.26 as 1.00. New sessions compared by a collation that had lost its name.

**Cause.** A setting with a computed name did not count as a change of the path or the role. A variable's collation was not among the names that its function declares.

**Fix.** Both count now.

**Cost.** Under such a context, a function whose types the path chooses costs a login whenever its backend changes hands. A backend that has run a function with `COLLATE` is replaced when a collation, operator or text search object comes, goes or is renamed.

**Test.** The scripts on a variable's type and collation of `TestStateIsReadBackOrItsUseFails` in `test/protocol`.
