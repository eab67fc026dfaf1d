# Loading a module brought back another session's setting

Status: fixed
Cases: `module_revives_anothers_setting`

**Found by** the generator of random sessions, once, on PostgreSQL 15: a function was compiled under another session's `plpgsql.variable_conflict`. The case gives a stranger's `pg_trgm.similarity_threshold`, on 18 too.

**Cause.** A backend that has not loaded a module keeps its setting as a placeholder. The next session's prelude reset that and loaded the module, in one transaction.
The server then gives the new setting each value on the placeholder's stack, and passes over the reset, whose source ranks lower. The proxy took the setting for reset from then on.

**Wrong guess.** That the other session had compiled the function. It had never called it.

**Fix.** The prelude commits before it loads a module.

**Cost.** Two statements in the same packet, once for each backend and module.

**Test.** The case, in `test/known/fixed`.
