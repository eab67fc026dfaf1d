# An error that cannot be missed

**Decision.** An error of the proxy's own dooms its block, and comes again on all later work and on `COMMIT`. `DEALLOCATE` and savepoint commands succeed wherever they would on a server,
[`ROLLBACK TO` after the error included](bugs/nested-block-loses-its-outer.md). The block is reported as failed only while an error stands that the client has been sent.

## The problem

We gave 40001 once and then behaved as PostgreSQL does in a failed block: 25P02, and `ROLLBACK` as the answer to `COMMIT`. Under load, 5 of 17,356 orders that
PHP's PDO had reported as committed were missing, and most other failures surfaced as 25P02, which no application retries.

PDO sends `DEALLOCATE` when a statement object goes out of scope, and drops the reply. On a direct connection that is safe, since a server fails only a statement that is
wrong in itself. Our error falls on whichever statement comes next.

| Driver | What it sends or ignores by itself | How we know |
|---|---|---|
| PDO | `DEALLOCATE`, and `CLOSE` for a cursor, with the replies dropped; a catalog query for a column's type, whose failure it ignores | An old version's source, and the test |
| DBD::Pg | Before a `DEALLOCATE` it looks at the transaction's status. If that is "failed" it sends `ROLLBACK`, or `ROLLBACK TO`, and tells nobody | An old version's source |
| Rails | `DEALLOCATE` when its cache of statements is trimmed | The test |
| APR's driver | A savepoint around each statement if asked to ignore errors, and `ROLLBACK TO` after one | Its source |

## Options

| Option | Result |
|---|---|
| Give the error once | The lost orders |
| Repeat it until the block ends | Right for PDO. Only argued for DBD::Pg: its first `DEALLOCATE` takes the error, its second sees a failed block and rolls back, and the application's commit then succeeds with nothing in it |
| End the session with a FATAL | Only argued. Some drivers run the statement again on a new connection, outside its transaction |
| Repeat it, and keep it from the statements that drivers send until it has been delivered | Right for PDO, DBD::Pg and Rails. Django and psycopg answer a failed `ROLLBACK TO` with a silent `ROLLBACK` |
| **The same, and `ROLLBACK TO` always succeeds** | Every driver reports 40001, from its commit at the latest |

On a mock server, twelve patterns of nested blocks in Django and psycopg lost nothing in silence under the last rule. They lost 5 under the one before it, 4 if `SAVEPOINT` or a plain `ROLLBACK` failed too, and 7 with a FATAL.
A serializable transaction that PostgreSQL has doomed behaves likewise.

So `DEALLOCATE`, Close and an empty query succeed while the failure is untold, with the status "in a transaction". A `DEALLOCATE` used to visit the backend, to take the snapshot as
PostgreSQL's does, and so could be in flight at a crash. Once the transaction has its snapshot it no longer does.

Refusals on a healthy cluster (54000, 53300, 42939) could be undone by `ROLLBACK TO`, since the backend was still there. They now roll the backend back and are repeated too. An error that the
server would have given itself, such as 26000 for an unknown statement, keeps PostgreSQL's rules.

## What no answer prevents

Rails' `disable_referential_integrity` rescues every error of its own statements. Rails 6.1 also drops its connection at a 40001 or 40P01 within a savepoint.
A model that is saved inside that call then commits by itself on a new connection, and the outer block ends with an exception. The first half of the block is lost and the second is stored.

| What `disable_referential_integrity` meets | Stored | The application gets |
|---|---|---|
| The proxy's 40001 after a failover | The second half | An exception |
| A plain server's 40001 or 40P01 | The second half | The same exception |
| A plain server's 42501 | Both | A commit |
| A plain server that ends the connection | Neither | An exception |

So it is what PostgreSQL's own 40001 does there, and the proxy sees only a new session. Nothing was changed.

## What it shows, and costs

`TestPDOUnderLoadThroughTenFailovers`: 12 workers, 12,993 orders acknowledged and 12,993 stored, and 83 failures, all 40001.
It adds nothing to the normal path, and saves PDO a round trip to the server for each statement in a transaction.
