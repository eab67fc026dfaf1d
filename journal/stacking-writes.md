# Stacking writes

**Decision.** While [commits do not wait](commit-wait.md), queued single writes go to a backend together. All but the last run under a
`statement_timeout` of 100 ms, and one that overruns is run again alone.

## The problem

With the standbys out of the way, 48 backends gave only 1.7x PgBouncer. Each spent 5 ms on a round trip for 0.1 ms of work.
[Following a commit](following-a-commit.md) cannot hide that. It waits for the statement's reply, as proof that no lock is awaited, and that reply
now comes with the commit's.

We had turned down stacking writes, because one cannot be taken back. Behind a write that waits for a lock it could wait for ever, if the lock's owner is
waiting for it. So we first measured what it could give, with no safeguard and four to a backend. Closed loop on the fleet, one run each:

| | Alone | Stacked | PgBouncer |
|---|---|---|---|
| 48 backends | 8,879 | 25,129 | 4,935 |
| 400 backends | 15,668 | 23,998 | |

## Options

The one behind cannot be withdrawn, but the one ahead can be made to fail.

| Option | What became of it |
|---|---|
| Hang up on a stalled stack, and recover as after a cut | Not built. Those that commit meanwhile lose their replies, and get 08007 with nothing broken |
| Cancel the one ahead through the agent | Not built. It is free until needed, but costs the server a login, and hits whichever write is running when it lands |
| `lock_timeout` | Not built. It does not bound a statement that is only slow |
| **`statement_timeout`, set locally ahead of the write** | Built. It hits only its own transaction, and costs one small statement |
| One Sync for the whole stack, to save the replies' packets | Not built. An error would skip the others, and a crash would lose replies to commits long since safe |

A write must know when it is sent whether another will follow, so a stack is made at one moment, like one of reads. It takes only those for whom no idle backend is left.

## What had to be true

- **Nothing follows a prelude.** If the settings of the one ahead failed, the next would run on the assumption that they had not, and commit. A read is simply thrown away then.
  So sessions whose settings all differ [borrow them](session-settings.md#writes-that-borrow).
- **The timeout comes before the Parse,** which can wait for a table's lock.
- **The statement must not notice.** A function that traps `query_canceled` would take our timeout for its own, so the catalog now marks those, with those that read `pg_settings`
  or call `setval`, which a second run could take back past values drawn meanwhile. A shorter timeout of the session's stays, and its error is the client's.
- **A Query's wrapper must end even after an error.** One more Sync ahead of its COMMIT turns that into a rollback.
- **Its backend is never paused,** since a timeout cannot end a blocked send. Its output is bounded by the 100 ms instead, and a shape with a large result leaves the stacks.
- **A FATAL belongs to the write that is running.** At first it went to all of the stack: 12 calls of `pg_terminate_backend` ended 76 sessions.
- **A second run queues like any other.** In the replays' lane it would have passed the [guard against pile-ups](pile-ups.md).

## A timeout can come after the commit

We had taken 57014 as proof that a write had not committed. But PostgreSQL's timer only sets a flag. If it fires between a COMMIT's last look at that flag and
its stopping the timer, the commit goes through, and the error goes to the next message. The proxy then ran the write again.

The window is too short for chance to find: 1.1 million writes with backends stopped at random for 105 ms, and 820,000 under a timeout of 1 ms, had no double.
A debugger that held a backend for 150 ms in `EndTransactionBlock` gave five doubled rows in six stops. With the two changes below it gave none.

| Option | What became of it |
|---|---|
| **Ignore an error that follows the COMMIT's tag** | Built, for every COMMIT: a session's own timeout could likewise have it told 57014 for a transaction that stood |
| **Lift the limit ahead of a Query's COMMIT** | Built too. A COMMIT that times out leaves its block open, so the proxy must hang up on the stack. It costs one small statement, for stacked Queries only |
| Lift it in the marker | Not built. Every commit would pay, and a marker with no xid runs nothing |

An extended write needs neither, since its commit is a Sync, for which no timer runs.

## With 400 backends

Too many backends now hurt. Half of them were waiting for a few hot rows, the longest wait was 5 s against PgBouncer's 0.6 s, and a tenth were waiting for the standbys after all, with
their locks, because the log had passed the permit. We suspected our rules for when to stack. Two runs each:

| Stacks | Writes a second |
|---|---|
| Shapes that have been quick, when no backend is idle (kept) | 20,863, 12,915 |
| Any shape | 19,957, 18,452 |
| Any shape, even with backends idle | 23,283, 18,497 |
| PgBouncer | 9,907, 10,817 |

None shortened the longest wait, and the second lets a shape that is always slow run twice every time. What helped was to hold writes back in the proxy
[before the log passes the permit](commit-mode.md).

## Fewer backends do more

That was not the end of it. On quieter hosts, a closed loop gave 102,000 writes a second on 48 backends, 101,000 on 200 and **68,000 on 400**. Offered
60,000, the 400 completed 42,000, with waits of 11 s. 165 of them were waiting for a row and 94 for the lock manager, although the hottest row gets
only about 170 writes a second. A backend that never waits for a standby is always ready to run, so with 400 on 8 cores each is off the processor for most of the time that
it holds its locks. The half second in `sync` at the start leaves a backlog, the backlog fills every backend, and the cluster stays there.

So a proxy has a window of backends for single writes, and the rest of the queue forms stacks meanwhile. What should set its size?

| Signal | What became of it |
|---|---|
| Nothing: always four | Built. Good on this fleet, but one proxy could then use only four cores of a large server |
| The time of a whole stack | Not built. It depends on how full the stack is |
| The time of a stack's first answer, up to twice its best | Built. Every proxy gets the same window, and the idle ones spend theirs on stacks of one, which cost the server most |
| The same, but only 1.25 times unless a backlog is queued | Built, and [lost](../experiments/write-window) |
| **The frontier's round trip, up to twice its best** | Chosen |

Three alternating runs of each on 400 backends, all values shown. Checkpoints came every 90 s, and the worst runs of the last two rows began just after one, when nearly
every write logs a whole page.

| | Closed loop, thousands a second | Completed of 60,000 | p99 at that, s |
|---|---|---|---|
| No window | 48, 52, 53 | 43, 51, 60 | 2.3, 3.5, 7.9 |
| Four | 51, 69, 73 | 59, 60, 60 | 0.24, 0.58, 2.3 |
| The first answer | | 36, 56, 60 | 0.39, 2.3, 7.7 |
| The first answer, in two tiers | 59, 67, 73 | 20, 60, 60 | 0.19, 1.1, 11 |

We blamed the checkpoint for those worst runs, and kept the last row. It had two faults, both because a write's time is part its own and part the server's.

- **Writes that wait without using a core looked like a swamped server.** On one machine, with 100 backends, 600 clients and every tenth insert sleeping 20 ms, 7 s gave 55,000 writes against 123,000 and 157,000 with no window.
  Letting a silent backend give up its place sooner cured that, and let the lock queues back in. Offered 60,000, the fleet completed 38,000 and a statement took 10.9 s.
- **The best time had to be learnt again,** in case the writes had become slower. Under lasting overload each proxy learns it from the delay that the others make, so nothing bounds it.

The frontier's request does the same work every time, so its best time holds for the whole epoch, and there is less code. The sleeping inserts gave 128,000 and 164,000 against 138,000 and 141,000 with no window.
On the fleet, with the hosts slow enough to make 60,000 the limit:

| | Closed loop, thousands a second | p50 at 60,000, ms | p99, s | Writes a second that overran in a stack |
|---|---|---|---|---|
| The first answer, in two tiers | 57, 57, 60 | 225, 524, 791 | 1.9, 3.1, 3.2 | 8, 15, 34 |
| **The frontier** | 59, 62, 69 | 43, 52, 305 | 0.58, 1.2, 3.0 | None |

A primary that other work keeps busy holds the window at its least. Writes that wait for a disk then lose, until the trial of the mode ends.

## What it costs

- A write can wait 100 ms for each one ahead of it, and its cancel waits too.
- An overrun wastes its work, leaves a gap in its sequences, and logs an error on the server.
- A connection that breaks with the primary alive can give a whole stack 08007, where it gave one write.
