# Pools' resets are answered in the proxy

**Decision.** A request that is a whole transaction and has only `DISCARD ALL` or its parts is answered by the proxy, if the session keeps no backend. The rule is in `relay/reset`.

## The problem

Npgsql and Rails send `DISCARD ALL`, as PgBouncer does by default. Npgsql sends the seven other parts in one Query if it has prepared statements, and asyncpg four of them.
Each took a backend of the primary and was followed by a scan of `pg_locks`. `DISCARD ALL` also dropped the statements that the backend's other sessions shared.
The texts of Npgsql, asyncpg and Rails were read in their sources. PgBouncer's is from memory, as is that psycopg's pool and HikariCP send none unless they are told to.

The primary's CPU for a reset and a point read, in µs. PostgreSQL 18, 500 rounds, one run on four busy cores:

| | Directly | ea48181 | Now |
|---|---|---|---|
| `DISCARD ALL` | 103 to 131 | 570 | 0 |
| asyncpg's | 133 to 143 | 492 | 0 |

The reads go to replicas. `test/cost` holds both at the cost of the read alone.

## Options

| Option | Result |
|---|---|
| Match each driver's text | It was there for asyncpg, in an outage only. Deleted: Npgsql alone has several texts, by the server's version |
| Send the reset, without the probe | Only argued. It still takes a backend of the primary, and empties it |
| Answer each statement as it comes, as `BEGIN` is | Only argued. A later error in the same transaction must undo `RESET ALL` but not `DEALLOCATE ALL`, and a portal that no backend knows would have to survive a worker |
| **Read the whole request first, and answer it in one step if nothing in it can fail** | Anything else goes to a server, which has the errors |

## What a backend may still have

The session's code may have left plans there, which hold a folded `IMMUTABLE` function or `'now'`. The old way discarded those on whichever backend got the reset.
Now the session becomes a stranger to every backend, so the rules between sessions apply. That is a walk over the backends, made only for a session that has run code.
`DISCARD PLANS` still goes to a server if named statements outlast it.

A reported setting goes back to the value at the greeting. If a reload has changed its default since, the client hears that at its next statement, as an idle session does.

## Wrong guesses

- The simulation's server gave `pg_advisory_unlock_all()` no row, and its clients expected none. The proxy's answer has the row that PostgreSQL sends, so the model was corrected.
- The test that a reset outlives its backend was deleted, since it has none any more.

## Not done

A reset inside `BEGIN` and `COMMIT`, beside any other statement, or with an alias for its column goes to the primary. So do `RESET name` and `RESET ROLE`.
