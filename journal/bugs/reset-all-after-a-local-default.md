# `RESET ALL` resets a setting that PostgreSQL passes over

Status: open
Cases: `reset_all_after_a_local_default`

**Found by** the tester of roles, a model. After `BEGIN; SET LOCAL x TO DEFAULT; RESET ALL; COMMIT`, a direct session still has its own value of `x`. Through a proxy it has the default on other backends, and its own value on the one that ran the block.

**Cause**, by reading: the server's `RESET ALL` passes over a setting whose present value is the default's, so the value beneath the local one returns at the commit. `keepChanges` (internal/relay/settings.go) takes it to have reset every setting, both the session's and the backend's.

**Fix.** None has been tried. It would read back the value and the source of each setting that had a local value before a `RESET ALL`.

**Test.** The case, as an expected failure.
