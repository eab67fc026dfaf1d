# A custom setting was taken for one of PostgreSQL's

Status: fixed

**Found by** a tester of the operator's tools, a model, with the case `custom_setting_named_include_is_undone`, which passes now and is not kept.

**How it showed.** `ALTER SYSTEM SET include_vat.rate` succeeded, and the agent undid it.

**Cause.** Names were matched by their beginning: `include`, and likewise `recovery_target`, `ssl_` and `unix_socket_`.

**Fix.** None of those patterns matches a name with a dot.

**Cost.** None.

**Test.** `TestWhichOverridesAreShared`.
