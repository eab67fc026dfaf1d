# A policy, check, index or trigger ran without the session's custom setting

Status: fixed
Cases: `for_update_policy_setting`, `domain_check_without_setting`, `computed_local_setting_overridden`, `reindex_without_setting`, `column_type_changed_directly`, `domain_changed_directly`, `schemas_swapped_directly`, `cursor_function_replaced`, `deferred_trigger_replaced`, R5

**Found by** the testers of SQL and of clients, both models. `SELECT ... FOR UPDATE` locked every tenant's rows, and a domain accepted a value over its limit.

**Cause.** A backend was given only the settings that the analysis found a path to. It missed UPDATE policies under a locking clause, a domain that only a parameter's type names, and definitions that had just changed.

**Fix.** A backend is given all of its session's settings. UPDATE policies also count for reads, so that an unset name is seen to be read.

**The exception** is a statement that runs no code of a user's, in a session with over 64 settings. It gets those that it names and all that any object of the database reads. With 256 at each checkout [a twelfth of the speed is left](../session-settings.md), which is the storm that the brief warns of. Such a session can still lack a name that nothing read until a direct change to a type or a schema's name, until the agent finds that change.

**Cost.** A checkout sets every custom setting that differs, at 0.4 to 2 µs each. The loss of throughput was not measured.

**Test.** `TestStatements` in `internal/effects`, `TestSwitchingSettingsDoesNotAllocate` in `internal/relay`, and the scripts "domain of a parameter" and "domain changed on the server" of `TestASessionHasWhatItWouldHaveOnAConnectionOfItsOwn` in `test/protocol`.
