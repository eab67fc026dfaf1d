# A shared statement's plan kept another session's settings

Status: fixed
Cases: `plan_keeps_anothers_output_setting`

**Found by** the tester of clients, a model. Two sessions prepared `SELECT (1 / 3::float8)::text`. One lowered `extra_float_digits` and ran it, and the other then got `0.33333`.

**Cause.** They share one statement on a backend, and so its generic plan. That holds the constants that were folded, and the indexes that were chosen, under the settings of whoever ran it first. Only settings that affect parsing set statements apart, and plans were discarded only after users' code.

**Fix.** A backend's copy records the settings under which it was bound, and is prepared again for others (`relay/plans.go`). Every setting counts but a list of harmless ones. Where the proxy does not know the values, as after `SET LOCAL` or in a pinned session, the plan is for that session's statement alone. A stacked read does not count on another's Parse that an earlier error could skip, since the old copy would then still be there.

**Turned down.** A name for each set of values. A setting that changes with each request would fill `backend_statements`, and beside an unknown module any custom setting counts.

**Cost.** A Parse and a plan each time that a statement passes, on one backend, between sessions that differ in such a setting. It was not measured.

**Test.** The scripts "constants of a shared plan" and "planner's settings of a shared plan" of `TestASessionHasWhatItWouldHaveOnAConnectionOfItsOwn` in `test/protocol`. `TestACopyIsReplacedOnlyForSettingsThatItsPlanMayHold` and `TestNoReadCountsOnAParseThatMayBeSkipped` in `internal/relay`.
