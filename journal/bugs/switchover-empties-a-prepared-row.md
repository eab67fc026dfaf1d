# A switchover discarded a prepared transaction's row in an unlogged table

Status: fixed
Cases: `switchover_empties_a_prepared_row`

**Found by** a tester of the operator's tools, a model. `COMMIT PREPARED` succeeded after the switchover, and the table was empty.

**Cause.** [The check](switchover-empties-unlogged-table.md) saw only committed rows, and the drain does not wait for prepared transactions.

**Fix.** It first looks at their locks. It refuses for a write to an unlogged table, and for an exclusive lock on any relation, which the transaction may have created or made unlogged.

**Cost.** In a database that has unlogged pages, any prepared DDL stops a switchover.

**Test.** The case.
