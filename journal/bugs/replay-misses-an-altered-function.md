# A replay ran a function that had been made strict, or given another owner

Status: fixed
Cases: `replay_misses_altered_function`

**Found by** a tester, a model. A replay stored another value after `ALTER FUNCTION ... STRICT` or `OWNER`. A replayed `CREATE TABLE` took new default privileges, and with `LIKE` a new comment.

**Cause.** [A replay goes by the catalog's copy](../replay-basis.md), which had only what bears on a statement's effects.

**Fix.** The copy has the version of each function's row, so any change to one counts, and a sum of default privileges, casts, operator classes and conversions.
Comments and statistics can be too many to sum at each poll, so `LIKE ... INCLUDING` now depends on other rows instead.

**Test.** `TestWhatCountsAsAChangeOfTheSchema` in `internal/effects`. `LIKE` has none.
