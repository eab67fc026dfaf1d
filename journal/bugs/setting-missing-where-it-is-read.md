# A policy, check or index ran without the session's custom setting

Status: fixed
Cases: `for_update_policy_setting`, `domain_check_without_setting`, `computed_local_setting_overridden`, `reindex_without_setting`, R5

**Found by** the tester of SQL, a model. `SELECT ... FOR UPDATE` locked every tenant's rows, and a domain accepted a value over its limit.

**Cause.** A backend was given only the settings that the analysis found a path to. It missed UPDATE policies under a locking clause, and a domain that only a parameter's type names.

**Fix.** No path is needed. A statement that runs users' code gets all of its session's settings, and any other gets all that any object of the database reads. UPDATE policies also count for reads, so that an unset name is seen to be read.

**Not done.** To send all settings with every statement. A backend cannot forget a name, and 256 of them at each checkout is the storm that the brief warns of.

**Cost.** A few more `set_config` calls at a checkout, and all of them with a trigger or function. It was not measured.

**Test.** The scripts "policy for update" and "domain of a parameter" of `TestASessionHasWhatItWouldHaveOnAConnectionOfItsOwn` in `test/protocol`.
