# A statement that ran again met its first run

Status: fixed
Cases: `displaced_write_stores_another_lastval`, `displaced_waiter_outlives_its_timeout`, `displaced_waiter_keeps_every_timeout`, `displaced_snapshot_block_runs_again`, `displaced_write_never_runs_again`

**Found by** three testers, all models, with no fault: it takes only a lock's waiter on a full pool, which [makes way](../lock-waiters.md).

| It showed as | Cause |
|---|---|
| An order's line was committed under another customer's order | The cancelled run's trigger had drawn on a sequence. No rollback takes that back, and the second run's `lastval()` read it on the same backend |
| Five updates committed 3 s after their `statement_timeout` | Each run had the whole timeout |
| A block at repeatable read stored a total from after its snapshot | Nothing asked for the level |
| Waiters got 53300 long after their row was free | They stayed behind all newer requests while anybody waited for any lock, and their own starvation kept that question alive |

**Fix.**

- `placing.Repeats` is the one test of a second run, for a lock, a slow stack or a changed schema. It bars whatever may read or set a sequence's value. For a lock there is also a list of the effects that are allowed, in place of a list of those that are not, and free text and snapshots are not on it.
- Whatever the reason for starting over, a session whose attempt may have drawn no longer owns its backend's values. They are cleared before it can read them. So a form that the analysis misses gets 55000, and never the first run's value.
- The proxy keeps a waiter's `statement_timeout` from its first run, and cancels it when that ends, in the queue or on a backend. A waiter with any other timeout keeps its backend. The agent now tells the server's own values of both timeouts, and marks a function whose `SET` clause has one.
- While locks are waited for, those that have made way try again one every 300 ms, and two more for each that gets through.

**Options that lost.** None was built. To displace no waiter that has any timeout is shorter, but many servers set `statement_timeout` for everybody, and their bystanders would get 53300 again.
To send what is left of the timeout with `SET LOCAL` would need it put back for the block's next statement, and would not run in the queue.
Only a server can keep `lock_timeout`: the proxy cannot tell whether a queued statement's lock is still held.

**Wrong guess.** That the pause between tries was all that the last case needed. Requests that had been passed for their shape were served ahead of the displaced too, and that queue is never empty under such a load.

**Cost.** A waiter with `lock_timeout`, or one that reads `currval`, holds its backend, as a block that has written does. A stacked write that overruns still has its whole timeout afterwards; its first run lasted 100 ms at most, in place of a wait in the queue.

**Tests.** The cases, and `TestThoseWhoMadeWayRunAgainWhileOthersStillWaitForLocks`.

The first form of this fix looked through all the rest of a Query at each reply, so 60,000 `SET LOCAL`s stalled the proxy for 7 s. `many_local_settings_stall` showed that, and is now in CI.
