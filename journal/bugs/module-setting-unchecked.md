# A module's setting is not checked on a backend that has not loaded the module

Status: fixed
Cases: `module_setting_unchecked`, `module_setting_unknown`

**Found by** the tester of clients, a model. A session that had used `pg_trgm` set its threshold to 7 with no error, and the module then took its default. `SHOW` gave a value as it was spelt, or 42704 if the session had set none, and `current_setting(..., true)` gave NULL.

**Cause.** Until a backend loads a module, its settings are placeholders that take any text. A session's own connection has loaded it at the first use, but the backend at hand may not have.

**Fix.** Ahead of a statement that reads or changes such a setting, or lists them all, the backend loads the module. Only a superuser may run `LOAD`, but `fmgr_c_validator` loads a function's library for any role that may call the function, and does not call it. The catalog has one function for each library.
A library that we do not know may own any name, so any custom setting loads it. The call is a query, so a block that has yet to take its snapshot starts over, and later blocks load the module before they begin. A session's own `LOAD` pins it, as before.

**Options.** Keeping the modules that each session has used would also give 42704 to one that has used none. But the analysis does not see a type's input function or an index's access method, and a backend cannot unload. Loading every module at login is simpler, and would have each backend of a failover load PostGIS.

**Cost.** A session that has not used a module sees its settings all the same.

**Test.** `TestAModulesSettingsAreKnownOnEveryBackend` in `test/protocol`.
