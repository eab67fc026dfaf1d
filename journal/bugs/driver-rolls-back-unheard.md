# A driver took a lost transaction's error, and rolled back in silence

Status: fixed
Cases: `half_commit_odbc`, `half_commit_odbc_two_statements`, `half_commit_perl_nullable`, `nested_rollback_loses_outer`

**Found by** the tester of the drivers, a model. After one failover, pyodbc and DBD::Pg committed half of a transfer, and psycopg ended a block with nothing stored. None raised an error.

**Cause.** [An earlier fix](../swallowed-errors.md) spared only `DEALLOCATE`. Drivers drop other errors too, and their own `ROLLBACK` then ends the lost block.

| What took the error | Fix |
|---|---|
| psqlODBC's `RELEASE; SAVEPOINT`, and psycopg's `ROLLBACK TO` | Savepoint commands succeed until the error has been told |
| DBD::Pg's query on `pg_catalog`, or a call on a large object | It fails, but the block goes on looking open, so the driver does not roll back |
| The Parse behind `SQLDescribeParam`, whose failure pyodbc ignores | If the next block starts with that very statement, or with a simple Query, it gets the error again |

**Cost.** An application that heard the error at a Parse, and starts its retry with the same statement or a simple Query, gets one more 40001.

**Wrong guess.** The first form repeated the error outside a block too. The drill's lib/pq sessions run one read both ways, and their autocommit reads got 40001.
It also asked for the same text, and a second tester showed that psqlODBC sends a call of two statements as a Query with the values written in.

A Query now counts only after a Parse that was a request by itself, as libpq sends it. The checker had seen a client of pgx get 57P03 at once.

**Considered.** Giving every next transaction the error after any Parse would cost PDO and lib/pq a second 40001 each time, perhaps for another borrower of the connection.
Describing the statement outside the block would miss the block's own DDL and settings. Never reporting a lost block as failed would change what every driver sees.

**Limit.** A driver that drops the error of an ordinary statement and rolls back cannot be told from an application that does so. The only one known, DBD::Pg, is [kept from rolling back](perl-commits-a-second-half.md).

**Test.** Those of `internal/relay/unheard_test.go`.
