# One request crashed every server in turn

Status: fixed
Cases: `crashing_statement_replayed`

**Found by** the tester of the guards, a model. A SELECT that was killed for its memory ran on all three nodes.

**Cause.** A request was tried four times, whatever became of the servers.

**Fix.** One whose connection has broken without warning on two nodes gets 40001. So does an innocent one that meets two such deaths in a row, [unless the hosts were lost together](read-blamed-for-lost-hosts.md).

**Test.** `TestARequestThatCrashesItsServersIsNotTriedOnAThird` in `internal/relay`.
