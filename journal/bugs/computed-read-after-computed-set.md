# A setting that was both set and read by computed names could be `''` in place of NULL

Status: fixed
Cases: `computed_read_after_computed_set`

**Found by** the developers, as what [unknown settings](../unknown-settings.md) left. A session ran `set_config('app.' || name, ..., true)`, and later `current_setting('app.' || name, true)`. A name that only another session had set read as `''`, and one that this session had set in an earlier transaction could read as NULL.

**Cause.** The proxy saw neither name, and no view lists a backend's custom settings.

**Fix.** Most such names are not computed at all: a pair of functions gets them as arguments. A constant or a bound value is now followed into those, from the client's text, another function, a view or a policy. One known name is enough, and such applications still pool.

Where neither is known, only a backend of the session's own is exact. The transaction starts over on one that has had no other session's names, and the session is pinned. If its earlier names are on other backends, or it cannot move, the read gets 55000.

**Only argued.** Pinning every session that computes a name, once some session has been refused, would let one query in a console pin a whole application.
Rewriting `set_config` to record its names would spare the pin, but only for the client's own text.

**Test.** `TestSettingsThatAreBothSetAndReadByComputedNames` and `TestASettingIsNotGuessedAfterComputedNames` in `test/protocol`.
