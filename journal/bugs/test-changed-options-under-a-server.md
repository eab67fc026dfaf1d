# Tests changed a server's options while its background work read them

Status: fixed
Cases: `TestALogicalSlotNeitherCondemnsTheDataNorOutlivesItsPrimary`

**Found by** the race detector, in one run of five of the whole suite. It failed every test that ran beside that one.

**Cause.** The test replaced `Leader` in the options of a running server, whose chores call it from another goroutine. Three other places did so too, with `Leader`, `Members` and `Peers`. The agent never changes them.

**Fix.** The tests' nodes keep those three values behind atomic pointers. The product is unchanged.

**Test.** The same tests, under `-race`.
