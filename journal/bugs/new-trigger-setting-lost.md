# A setting that a new trigger made was lost with the reply

Status: fixed
Cases: `new_trigger_setting_lost`

**Found by** the developers, by reading, and since reproduced. A write waited for a migration that gave its table a trigger. It committed, the primary died before the reply, the write was acknowledged, and the trigger's setting was gone.

**Cause.** The answer to [the check](../direct-changes.md) died with the backend, so the commit was judged by the old definition.

**Fix.** Whatever definition a surviving commit ran has survived too. So the agent looks at the statements' names before such a commit is acknowledged.
If one has changed and may now leave a setting or a pin, the session gets FATAL 08006 after its result. Sequences that it may have drawn on count as lost.

**Cost.** A commit that was in doubt waits for one look, which on a new primary has taken 8 to 46 ms. If no look comes within the request's 10 s, the session ends after its result.

**Test.** `TestASettingOfANewTriggerIsNotLostInSilence` in `test/commit`.
