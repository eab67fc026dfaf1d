# A module's setting is not checked on a backend that has not loaded the module

Status: open
Cases: `module_setting_unchecked`

**Found by** the tester of clients, a model. A session that had used `pg_trgm` set its threshold to 7 with no error, and the module then took its default. `SHOW` can also give a value as it was spelt.

**Cause.** Until a backend loads a module, its settings are placeholders that take any text. A session's own connection has loaded it at the first use, but the backend at hand may not have.

**Why it stays.** Only a superuser may run `LOAD`, and the proxy does not know which function of a module is safe to call in its place. No fix was built.

**Test.** An expected failure in `test/known`.
