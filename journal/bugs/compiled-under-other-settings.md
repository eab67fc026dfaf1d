# A function kept another session's settings, or a cursor's argument its type

Status: fixed
Cases: `function_compiled_under_others_settings`, `cursor_argument_gets_other_tenants_type`, `new_session_gets_type_before_migration`

**Found by** the tester of the drivers, a model. An ambiguous DELETE removed every row under another session's `plpgsql.variable_conflict`, and a tenant's price was rounded by another's type.

**Cause.** PL/pgSQL reads that setting and `standard_conforming_strings` once, when a backend compiles the function. Only the search path kept sessions apart, and the types of a cursor's arguments were not looked at. `CREATE FUNCTION` compiles the function too, and nothing noted that. The third case is [the one of the second tenant](second-tenant-gets-first-ones-type.md).

**Fix.** A backend that has run any user's code serves only sessions with the same values of those settings. A cursor's arguments count as variables. A backend that has created a function goes to no other session.

**Cost.** A login after each `CREATE FUNCTION`, and whenever a backend passes between sessions that differ in those settings. A transaction that changes one after a write can get 40001 once.

[A request that changed those settings itself](compiled-under-a-switched-setting.md) was missed.

**Test.** The scripts "function's settings" and "function's type in a cursor, and at its creation" of `TestASessionHasWhatItWouldHaveOnAConnectionOfItsOwn` in `test/protocol`.
