# From PostgreSQL 17, each statement that uses a user's type waits for the agent

Status: fixed
Cases: `enum_column_slows_every_statement`, `declared_row_slows_every_call`, `column_named_like_a_type_is_slow`, `domain_changed_with_triggers_turned_off`, `domain_changed_unannounced`

**Found by** a tester, a model, who looked into [Miniflux's lost rescues](../real-applications.md#after-the-fixes-for-correctness). A read of a table with an enum column took 10.7 ms on a busy machine, against 1.1 ms on e453cbd.
The looks also make replays late. A block of 300 updates of such a table got 40001 in four failovers of four, and was rescued in all four without them. Blocks of four statements were always rescued.

**Cause.** An earlier fix has such a statement wait for a look at the catalog where no event trigger announces direct DDL. It goes by `event_triggers` on the agent's own connection, where that is always off.
[The same was mended for blocks](cast-changed-without-the-trigger.md).

**Wrong guess.** Miniflux's losses were first put down to a busy host.

**An attempt that was taken back.** [To go by the trigger, the configuration files and the defaults](../../experiments/type-looks) is one word in `relay/judge.go`, and removes the wait.
But a superuser's direct session can turn `event_triggers` off for itself, which nothing shows. A statement within 0.1 s of its `ALTER DOMAIN` then went by the old check, and lost a setting.
The looks prevent that, though they were not meant to, and a slower answer is the lesser harm.

**Fix.** [The backend's own check compares the domains that a transaction uses](../domains-in-the-check.md).
