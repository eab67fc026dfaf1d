# A custom setting still counted in full after RESET

Status: fixed
Cases: none

**Found by** a model that tried [each limit](../tenfold-limits.md). A session that set and reset one name after another got 54000 at `proxy.limits.settings`, where the manual allows twice as many.

**Cause.** `RESET ALL` and a rollback leave a mark that counts as half. A plain `RESET` leaves the empty value that is read back, which counted as a value.

**Fix.** An empty value counts as half too.

**Test.** `TestPastALimitTheProxyRefuses` in `test/limits`.
