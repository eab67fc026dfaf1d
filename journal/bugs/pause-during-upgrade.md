# A PAUSE that met an upgrade held only the old process

Status: fixed
Cases: `pause_during_upgrade`

**Found by** the tester of the operator's tools, a model. PAUSE succeeded while a successor was starting. New sessions then wrote, and an old one hung where no RESUME reached it.

**Cause.** An upgrade looked for a pause only before it started the successor.

**Fix.** The same step on the event loop bars pauses, until the upgrade fails. PAUSE gets 55000 meanwhile, for at most 15 s.

**Test.** `TestAPauseIsRefusedWhileAnUpgradeIsUnderWay` in `test/operate` holds the successor at its start.
