# Code that left a setting at its default kept reloads from it

Status: fixed
Cases: `skipped_set_misses_a_reload`

**Found by** the tester of clients, a model. A trigger had a conditional `SET statement_timeout`, which it skipped. A later `ALTER SYSTEM` and reload never reached that session. A `RESET` in code and `set_config(name, NULL, false)` did the same. e453cbd has it too.

**Cause.** The value that was read back became the session's own. Its source was asked for only if a role might lack the right to set it, so never for the common settings.

**Fix** (`noteSetByCode`). The source is read for any listed setting that code changes for the session, or that `set_config` may skip or give NULL.

**Cost.** Up to two readings of `pg_settings` for each such setting in a transaction. A plain `SET`, a local change and a custom setting pay nothing.

**Test.** The case.
