# `RESET ALL` resets a setting that PostgreSQL passes over

Status: fixed
Cases: `reset_all_after_a_local_default`, `reset_all_leaves_a_value_to_strangers`, `reset_all_then_set_local_throttled`

**Found by** the tester of roles, a model. After `BEGIN; SET LOCAL x TO DEFAULT; RESET ALL; COMMIT`, a direct session still has its own value of `x`. Through a proxy it has the default. The value also stayed on the backend, where other sessions got it.

**Cause**, by reading: the server's `RESET ALL` passes over a setting whose present value is the default's, so the value beneath the local one returns at the commit. `keepChanges` (internal/relay/settings.go) takes it to have reset every setting, both the session's and the backend's.

**Fix.** The value and the source of each setting that may have had a local default are read back. If the local default is from the startup packet and the session has another value beneath, `RESET ALL` gets 0A000, since the backend takes that default for a value like any other.
A backend is scrubbed for the next session once a transaction with both a local value and `RESET ALL` has committed on it.

**Wrong guess.** At first that backend was replaced, which held `RESET ALL; SET LOCAL ...` to 20 transactions a second. The tester of clients, a model, found that.

**Cost.** That scrub.

**Tests.** The cases, and "RESET ALL after a local default" of `TestStateIsReadBackOrItsUseFails`.
