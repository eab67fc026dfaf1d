# DBD::Pg dropped a lost block's error, and committed the rest

Status: fixed
Cases: `perl_commits_second_half`

**Found by** the tester of the clients, a model. After a failover, `pg_canonical_names`, or `finish` on an asynchronous statement, took the 40001 and raised nothing.
The driver then found a failed block as it destroyed a handle, and rolled back. The application's later writes committed.

**Cause.** [An earlier fix](driver-rolls-back-unheard.md) told the driver's own queries by their text, and held that no driver drops the error of an ordinary statement.

**Fix.** DBD::Pg rolls back by itself only before it drops a statement that it has prepared, and it names those `dbdpg_`. While a session has one, its lost block is
never reported as failed, whichever statement got the error. `DEALLOCATE` succeeds, and the error comes again on all else until `ROLLBACK`, or `COMMIT`, which fails with it.

**Considered.** More texts would not cover `finish`. Doing so for every session would change the status that all other drivers see after an error.

**Cost.** In such a block DBD::Pg's `ping` gives 3 and not 4.

**Test.** `TestDriversThatIgnoreRepliesStillReportALostTransaction`, with `dbi_drops.pl`.
