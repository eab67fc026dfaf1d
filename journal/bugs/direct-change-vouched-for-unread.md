# The agent vouched for objects that it had not read

Status: fixed
Cases: `column_type_changed_directly`, R7

**Found by** the tester of clients, a model: after `ALTER COLUMN ... TYPE` on a direct connection, a row was stored without its tenant. R7 was found by reading.

**Cause.** A look answered "every name is known" after a quick pass, which finds only rows that are newer than the last pass, in some catalogs.
It missed a changed column, a renamed schema and anything deleted. A new primary made the same pass from the old one's horizon, so it
also missed a change that the failover had lost. The poll did not notice a change to a type alone.

**Fix.** Only a full pass vouches for every name. A look makes one if the catalog has stirred and has up to 6,000 objects. Otherwise, and on a new primary, it
reads the statement's names, and the operators and casts if those have changed. The horizon is gone from the protocol. A standby's backend that is carried into a new
epoch needs a new look. The poll sums the versions of the users' types, and a table's stamp has the columns of its key.

**Cost.** With 100 tables, on a loaded machine, a look after a change took 16 ms where it had taken 7. Temporary tables and `ANALYZE` cause such looks too.
The poll now reads `pg_type`. After a failover, each new set of names waits for a look until the catalog has been read.

**Tests.** `TestALookVouchesOnlyForWhatItHasRead` in `internal/control`, `TestChangesAreFollowed` in `internal/effects`, and
`TestNoStatementGoesByASchemaChangeThatAFailoverLost` in `test/faults`. The last replaces the two tests of the horizon.
