# A plan or a compiled function served the wrong session

Status: fixed
Cases: `function_compiled_for_another_session`, `shared_plan_other_tenant`, `shared_statement_old_now`, `prepared_misses_temp_table`

**Found by** the testers of SQL and of clients, both models. A function used another client's time zone and row type, and a DELETE for a temporary table emptied the lasting one.

**Cause.** A backend keeps plans, with their constants, and the types of a function's variables. It parses a statement again only for its first temporary table.

**Fix.** Every scrub discards plans, and the code that guessed which plans hold a setting is gone. A statement with `'now'` is not shared. A backend that has compiled a function whose variable's type exists in several schemas serves only that search path. One that has made a temporary table goes to no other session.

**Cost.** Statements are planned again when a backend changes hands after users' code. The last two rules cost a login each time. A transaction that changes its path after a write can get 40001 once.

**Test.** The scripts "function's literal", "function's row type" and "first temporary table" of `TestASessionHasWhatItWouldHaveOnAConnectionOfItsOwn` in `test/protocol`.
