# A hot row, and overload

*[The scheduler](scheduler.md) keeps the guard and the cut. The slow lane and the sweep for stuck statements are gone: others pass a shape that has given nothing back for 50 ms.*

We had claimed that one hot row cannot take every backend, and that overload is refused quickly. Neither had a test.
When the relay's simulation got them (`internal/relay/fairness_test.go`), both claims failed.

## One row

A shape that keeps its backends for long is held to three quarters of the share. But its cost was learnt when a statement
*ended*, and statements behind a lock do not end. With one row locked, other writes got nothing in any schedule that we looked at.

| Way out | Why not |
|---|---|
| Learn the cost while the statement runs | Not enough. A queue of writers fills every backend within one service time, long before any looks slow |
| Cancel a waiter and replay it later | The proxy cannot tell a blocked statement from a long one, and would throw the long one's work away |
| Hold every shape to three quarters | A load of one shape would lose a quarter of its backends all the time |
| **Keep the last backend from a shape that has an eighth of the share, and learn the cost once the queue stands still** | Chosen |

Only the last was built. The kept backend is what the others need; learning the cost moves the hot shape's queue out of their way after 50 ms.
The price is one idle backend in a proxy whose primary pool has over half of the share and is full of one shape: 3% of a share of 33.

Three things took the kept backend in the first form, and each was found by a test. A waiter was sent behind another shape's
commit on it. A replica's empty pool took it, so reads went on and writes did not; those reads now share it on the primary. And a login of
over 50 ms looked like a standstill, which held ordinary open transactions to 12 backends of 16.

What remains: statements of the hot shape wait with it whatever their row, and many small shapes behind one table lock can
still take everything. Another user or database can take the kept backend.

## Overload

A newcomer was refused once the head of a moving queue had waited half of `queue_timeout`. At ten times the capacity, the queue
by then holds five timeouts' worth, and most of those wait in vain. It empties, and the cycle repeats.

| Simulated, timeout 200 ms, capacity 3,100 a second, ten times that offered | Served a second | Slowest answer | Slowest refusal |
|---|---|---|---|
| By the head's age | 3,065 | 210 ms | 209 ms |
| Once that has happened, by the queue's length against what it serves in half a timeout | within a tenth of capacity | under 150 ms | under 1 ms |

The second row gives the test's bounds. The first wave of an overload can still time out. We chose not to act sooner: a
queue of a second or two is more often a stall than overload, and an old application bears a wait better than an error.
[A later rule](late-refusals.md) cuts that wave too.

## A leak

A slow statement that pinned its backend never left the count of slow ones. After enough of them, no slow shape could run
beside other work. We found it by reading, while adding a second way into that count.
