# A call runs again after its function has trapped a timeout

Status: fixed
Cases: `trapped_timeout_runs_again`

**Found by** a tester of the clients, a model.

**How it shows.** A function may make a custom setting, and turns `query_canceled` into another error. A call that `statement_timeout` stopped runs again and commits, once. Commit 3599dc4 does not do this.

**Cause.** The proxy ran a failed statement again to learn whether its code had made the setting, and knew a timeout or a cancel only by its SQLSTATE.

**Tried.** Not starting over after a cancel, or once the transaction has run as long as a timeout. It made the case pass, but code can disguise any error.

**Fix.** No failed statement runs again for a setting's sake. The name is [unknown](../unknown-settings.md) instead.

**Test.** The end of `TestASettingThatMayHaveBeenMadeIsNeverGuessed` in `test/protocol`.
