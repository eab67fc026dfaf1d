# Code that another session has run keeps its constants, its rights or a setting's name

Status: fixed
Cases: `code_plan_outlasts_reload`, `shared_code_passes_closed_schema`, `c_trigger_name_reaches_next`, `call_under_repeatable_read_ends_session`, `old_constant_in_another_branch`, `switched_role_passes_closed_type`

**Found by** a tester, a model, once [plans were kept](../plans-stay.md) between sessions.

## A reload

For about 0.1 s after one, a new session's function gave a constant that had been folded under the old settings. The proxy heard of the reload only from the agent.

**Fix.** Directly, a session plans a function at its first call and keeps that plan. So ahead of a session's first run of a shape by others' plans, a `DO` block discards them if `pg_conf_load_time()` has moved.
That missed a branch which the session first takes after a reload. To look ahead of every run would add a `DO` block to each call of a function or trigger, and even a bare `select 1` adds 20 µs to a block of 430.
So only code that can fold a setting is asked at every run (`effects/folding.go`). It keeps its plans. Other code may run by a plan from the old planner settings for that 0.1 s.
Ahead of a procedure that commits, that has a transaction of its own. Its first version asked for read committed, which fails behind a Parse under another default, and so ended the session.

| Only argued | Why not |
|---|---|
| Ask, and wait for the answer | A round trip, which a stack cannot make |
| A statement that fails if the time has moved | It would end an open block, and every promotion reloads |
| Ask in the schema check | A block has had its answer by then |

## The right to use a schema

A role passed the `USAGE` check by another's plan if the function spelt the schema with Unicode or octal escapes. Such a name now counts as any schema's.

It also passed for a variable's type, which PL/pgSQL looks up once for the life of a backend. A backend for each role would have cost a login for most of PostgREST's requests.
So the backend is asked whether the role has the right, once for each role and catalog, and only a role that lacks it moves to a fresh backend. A transaction that cannot move gets 40001.

The first version asked only for the statement's role, and not at all where namesakes declare types of one name. Now it also asks for the owner of each `SECURITY DEFINER` function and the role of each `SET` clause, about the code beneath them.
A namesake counts if the role may use its schema, or that of a trigger or view that calls it, so tenants still share backends. The role that a body sets is not known, so code that may follow that counts as run by `PUBLIC`.

## A C trigger's setting

The scrub empties it, but the next session read `''` for NULL, by a computed name or by one that nothing had read before. Such a read now moves to a backend on which no other session has fired the trigger.

[One more form was fixed later](shared-code-is-not-always-checked.md).

**Tests.** `TestAFirstCallAfterAReloadHasNoOlderConstant`, `TestABranchFirstTakenAfterAReloadHasNoOlderConstant`, `TestNoRoleGetsAnothersRightToASchema` and `TestASessionKeepsWhatAnUnknownTriggerSets` in `test/protocol`.
