# A role, setting, lock, temporary object or statement reached another client

Status: fixed
Cases: `setting_through_view_or_clause_leaks`, `temp_object_leaks_setting`, `temp_table_by_function`, `procedure_setting_left_behind`, `execute_in_function_runs_others`, `pinned_backend_reused_after_08007`, K7 (`savepoint_bound_early`, `savepoint_leaks_custom_setting`, `temp_table_by_role_default`, `temp_table_by_database_default`, `function_replaced_under_load`, `login_trigger`), R4

**Found by** the testers of SQL, commits and clients, all models. New sessions had another's timeout, role or table.

**Cause.** A backend was taken to be clean because the analysis said so. [The scrub](../clean-backends.md) after users' code closed most cases. That left a write through a view of `pg_settings`, temporary views and defaults, and statements that dynamic SQL prepares or executes by name.

**Fix.** A backend is also scrubbed after DDL, dynamic SQL, a relation that the catalog lacks, and anything beside temporary objects. That scrub deallocates its statements, and such a statement first closes those that other sessions have named. A view passes writes on to system views too.

**Cost.** After those statements, the next session prepares its own again. A write that reaches no code of a user's is still not followed by a scrub, so writes can be stacked.

**Test.** `TestAWrongAnalysisLeavesNothingForAStranger` and `TestRandomProgramsLeaveNothingForAStranger` in `test/protocol`.
