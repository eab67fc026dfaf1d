# The manual's major upgrade failed with a logical slot

Status: fixed

**Found by** a tester of the operator's tools, a model.

**How it showed.** Its first command failed, since a logical slot existed and `wal_level` was too low.

**Cause.** `wal_level` was in `agent.settings`, which a server without its agent does not read.

**Fix.** The commands give it to each server that they start.

**Cost.** None.

**Test.** `TestAMajorUpgradeGoesAsTheManualSays`, whose cluster now has such a slot.
