# A replica shows a commit before the primary does

A standby shows a commit once it has replayed it. The primary shows it only when the committer wakes from its wait. With that
backend paused, a session selected a row on a replica, and its UPDATE of the row found none. Under `consistency = "session"` reads
also went back from one replica to another, and from the primary to a replica: with one standby's replay paused, a counter read 34 and then 0.

A session now keeps the position that its replica reads can have seen, which their proof of safety already gives. It takes no backend
on the primary until the frontier's *visible* position has reached that, and no replica that is behind it. Whatever the
primary tells it counts as its own commits do. The question was how the agent finds *visible*.

| Option | Outcome |
|---|---|
| Hold the replica's reply until the primary shows as much | Argued. Every read would pay, where few are followed at once by a write |
| Have the statement wait on the server, for a lock that committers share | Argued. A waiting reader would stop all later commits |
| Read the guards in `pg_locks`, and wait events for commits that have none | Built first. It takes 0.3 ms on an idle server and 3 ms with 350 open transactions |
| The same, with a second lock keyed by the marker's position | Argued. One reading would do where two are needed, but every commit pays a lock, and no reading gets cheaper |
| Follow the running xids | Built. A position is visible once all xids that had been given out by then have ended. The oldest and the next take 2 to 7 µs in the frontier's own query. It is exact for every commit, but one long transaction stops it |

The agent follows the xids, and reads the locks only while a proxy needs it and a transaction has been in the way for 2 ms. A guard that was
absent from one reading belongs to a commit above the end of the log before that reading, so successive readings give a position without a second lock.

## Cost

PostgreSQL 18, 1+2 nodes, on a shared 32-core machine at a load of 70 to 100. A client reads a row and then updates it, back to back. These are
medians of five alternating 2 s runs, in ms for the pair. Runs of one build differ by up to a factor of two, so only the large gaps mean much.

| | No wait | Locks only | Xids, then locks |
|---|---|---|---|
| One client | 4.0 | 6.1 | 5.5 |
| Sixteen | 12.3 | 17.6 | 15.1 |
| One, beside 1,000 writes a second | 6.4 | 13.4 | 7.3 |
| Only reads, beside those writes | 3.5 | 3.5 | 3.6 |

Counting the waits in the proxy says more than those clocks:

| | Writes that waited | Median wait | The same, with a long transaction open |
|---|---|---|---|
| One client | 6 of 1,016 | 1.2 ms | 509 of 532, 1.8 ms |
| Sixteen | 935 of 6,417 | 1.0 ms | |
| One, beside 1,000 writes a second | 219 of 597 | 1.3 ms | 328 of 329, 4.8 ms |
| Sixteen that think for 50 ms, beside those | 9 of 969 | 0.5 ms | 254 of 988, 2.3 ms |

So the worst case is a client without pauses on a busy server with a long writing transaction, and the second lock would help just there.
Under `consistency = "session"`, one client's reads took 0.77 ms before and 0.73 ms after beside the writes, and 0.14 ms both times without.

## What is left

- A committer that is frozen holds up the next statement on the primary of every session that has read past its commit, for up to 10 s.
- While a long transaction is open, a commit without a guard is known only by its wait event: a procedure's, a direct connection's, or one
  that may first run a `WITH HOLD` cursor, which must not keep others waiting. Its backend would have to stand still for a whole read and the
  next statement, in the microseconds between two waits, for a session to see time go back.
