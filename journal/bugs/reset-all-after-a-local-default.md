# `RESET ALL` resets a setting that PostgreSQL passes over

Status: open
Cases: `reset_all_after_a_local_default`; fixed: `reset_all_leaves_a_value_to_strangers`

**Found by** the tester of roles, a model. After `BEGIN; SET LOCAL x TO DEFAULT; RESET ALL; COMMIT`, a direct session still has its own value of `x`. Through a proxy it has the default. The value also stayed on the backend, where other sessions got it.

**Cause**, by reading: the server's `RESET ALL` passes over a setting whose present value is the default's, so the value beneath the local one returns at the commit. `keepChanges` (internal/relay/settings.go) takes it to have reset every setting, both the session's and the backend's.

**Fixed part.** A backend is given to nobody else once a transaction with both a local value and `RESET ALL` has committed on it.

**Cost.** A new backend for each such transaction.

**Left.** The session's own value. No fix has been tried. One would read back the value and the source of each setting that had a local value before a `RESET ALL`.

**Tests.** Both cases, the open one as an expected failure.
