# pg_stat_activity showed a query of the proxy's for an idle transaction

Status: fixed
Cases: `activity_shows_probe`

**Found by** the tester of the operator's tools, a model. A search for the blocker of a row, by its `UPDATE`, found nobody.

**Cause.** The proxy's check is the backend's last statement, and the stand-in passed that on.

**Fix.** A session in a transaction keeps the start of its last statement, and the stand-in shows that while the backend is idle. A direct connection still sees the proxy's.

**Cost.** A copy of up to 1 KiB for each Query in a block.

**Test.** "An idle transaction shows its last statement" in `TestASessionHasOnePID`.
