# An XA manager took a refused COMMIT PREPARED for a rollback

Status: fixed
Cases: `xa_commit_reported_as_rolled_back`

**Found by** the tester of the clients, a model. JDBC reported `XAER_RMERR`, so the manager never tried again, and the branch kept its locks.

**Cause.** The proxy refused the statement with 57P03 or 53300 on an open connection, which no server does. The driver asks for a retry only after an error of class 08.

**Fix.** `COMMIT PREPARED` and `ROLLBACK PREPARED` get 08007 in place of those, with a detail that says that the statement did not run. That costs nothing.

**Test.** `TestAPreparedTransactionThatCannotBeFinishedIsNotTakenForRolledBack` in `internal/relay`.
