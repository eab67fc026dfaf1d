# EXECUTE takes the columns that a table has when a backend first sees the statement

Status: fixed
Cases: `execute_after_new_column`

**Found by** the tester of clients, a model. After `PREPARE p AS SELECT * FROM t` and a new column, `EXECUTE p` gave rows where PostgreSQL gives 0A000. Once the column was dropped, it gave 0A000.

**Cause.** `mirror` ran the `PREPARE` again on a backend that lacks it, and the server fixes the columns of that moment. The rows are those of the table as it is, and come with their description.

**Fix.** Before a statement runs under the client's own name, a backend that has just prepared it describes it, and the columns are compared with the first. The request waits for that only if the schema has changed since the last comparison.
Where `EXECUTE` is itself sent by a Parse, the 0A000 comes at that Parse, and not at its Execute.

**Test.** The script "EXECUTE keeps its columns on another backend" of `TestASessionHasWhatItWouldHaveOnAConnectionOfItsOwn` in `test/protocol`.
