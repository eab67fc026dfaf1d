# A driver dropped the only error of a lost transaction

Status: fixed
Cases: `commit_after_swallowed_error`, `swallowed_error_perl`, `swallowed_error_raw`, `half_commit_perl`, `odbc_statement_name_stuck`, K1

**Found by** a user of PDO, and then the tester of the clients, a model. COMMIT succeeded with nothing stored, DBD::Pg committed half of a transfer, and psqlODBC got 42P05 for ever.

**Cause.** Drivers send DEALLOCATE when they please, and ignore the reply. It got the 40001. DBD::Pg then saw a failed block and rolled it back. psqlODBC took its statement for dropped, and used the name again.

**Fix.** A lost block keeps its error for a statement of the application's, and looks open until then ([the reasons](../swallowed-errors.md)). A Query that only drops statements succeeds meanwhile, also under a savepoint, and also if the loss came while it ran. That costs nothing.

**Wrong guesses.** Repeating the error until the block ends did not help DBD::Pg, which ends it by itself. Sparing only a lone DEALLOCATE missed psqlODBC.

**Test.** `TestAnErrorCannotBeMissed` in `test/commit`, `TestDriversThatIgnoreRepliesStillReportALostTransaction` in `test/drivers`, and `TestAStatementIsDroppedUnderASavepointInALostBlock` in `internal/relay`.
