# No scan of `pg_locks` for plain locks

**Decision.** The proxy counts the advisory locks of plain calls, and reads the lock table only where hidden code or a failure leaves the count in doubt. The agent reads it for visibility only when a long statement may be a commit.

## The problem

`pg_lock_status()` copies the whole table, whatever the `WHERE`. Each lock statement ran it twice: to list the locks for [a failover](advisory-locks.md), and to see whether the session was still pinned.
The agent ran it while any xid stayed open. Median milliseconds beside 20,000 `ACCESS SHARE` locks, PostgreSQL 18, one run on four cores that other tests were using:

| | Directly | ea48181 | Now |
|---|---|---|---|
| A lock and an unlock, without those locks | 0.2 to 0.3 | 6.7 | 4.8 |
| With them | 0.3 | 198 | 2.6 |
| A try and an unlock of `hashtext('a')`, with them | 0.2 | 137 | 3.7 |
| A read and a write, with them and an open xid | 1.1 to 2.0 | 75 | 16 |

Differences of a few milliseconds mean nothing there. What is left of a lock is the quorum's wait for its record, and a scrub of eight statements when the backend changes hands.
The scrub was kept on purpose: it frees any lock that a wrong count might leave, before another session has the backend.

## Counting

A count holds from a time when the session had no lock. Hidden code can take a lock a second time, which no list shows, so after any the backend lists them until the session has none.

The WAL must have the list before the client is told of a lock. For a blocking call with a known key it goes in the same packet. For the rest:

| Option | Result |
|---|---|
| Log a tried lock whether or not it was got | Only argued. Every poller of a leader's lock would then refute the leader's claim after a crash |
| Test on the server, by a second try and an unlock | Only argued. If the first try failed, the second can take the lock for a moment, and fail another session's |
| **Wait for the result, and then log** | One more trip to the backend for a try that succeeds, and no record for one that fails |
| Compute `hashtext` in the proxy | Only argued. It depends on the server's encoding and byte order, and covers one function |
| **Have the backend compute the key again, from the same text and parameters** | One more Parse, in the same packet. Only for words whose value cannot change in between |

The list used to correct a key that the proxy had misread, such as a binary `float4` cast to an integer. So a parameter now counts as known only if its type is an integer's or left open.

Still listed: a call within `CASE`, as MediaWiki's is, or in `FROM`, `EXECUTE`, a function or a query over a table; over 256 locks; any call that fails; and DDL or other statements beside a transaction's own new objects.

## Visibility

The agent must know which open transactions may have logged their commit. It asked who held a guard.

| Option | Result |
|---|---|
| Every xid of the snapshot that is not idle | Only argued. One long `UPDATE` would hold back every write that follows a read |
| Try each backend's guard | Only argued. Advisory locks belong to a database, and the try would delay the marker |
| Have the marker set `application_name` | Only argued. Every commit pays, and older proxies do not do it |
| **Go by `pg_stat_activity`** | From its marker to its end a backend runs only the proxy's statements and `COMMIT`. Any that shows another text has not begun. The rest count as committing, and the table is read for one that has lasted 20 ms |

## Two bugs on the way

- A session whose lock came from hidden text, and whose open transaction had only freed another, lost its holder just before the claim used it. That was a nil pointer. `TestALockThatNoStepHasTakenIsClaimed` has it.
- The new schedules of the simulation had four workers die in 0.7 s under a `LISTEN` that waited for a backend. Each forgot a wait of under 250 ms, and the request was refused after 10.5 s. A queued request that has outlived one worker now keeps all of its wait.

## A step that was counted twice

Seed 144 of the simulation ended with a lock held twice that its client had taken once. A backend had refused the session's settings with the lock statement behind them, and the transaction started over on another.
The first attempt's step stayed, since steps were dropped only with a backend that the session still had. After a failover the lock was taken again twice, so one unlock would have left it held.
Steps of which the client has not heard now go with any attempt that is thrown away.
