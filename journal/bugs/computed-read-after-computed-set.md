# A setting that is both set and read by computed names can be `''` in place of NULL

Status: open
Cases: `computed_read_after_computed_set`

**Found by** the developers, as what [unknown settings](../unknown-settings.md) leave. A session runs `set_config('app.' || name, ..., true)`, and later `current_setting('app.' || name, true)`. A name that only another session has set reads as `''`, and one that this session set in an earlier transaction can read as NULL. A value is never another session's.

**Cause.** The proxy sees neither name, and no view lists a backend's custom settings.

**Fixed beside it.** If either name is a constant or a bound value, or the two begin differently, the answer is right or is 55000. Before, every name counted as made once a session had computed one.

**Only argued.** Pinning the session is exact, and takes pooling from every application that has a pair of functions to set and get its variables. Refusing the read breaks those outright. A new backend for each transaction would still lack the session's earlier names.
Rewriting `set_config` to record its names would serve the client's own text, but not functions.

**Test.** An expected failure in `test/known`. `TestASettingIsNotGuessedAfterComputedNames` in `test/protocol` has what is fixed.
