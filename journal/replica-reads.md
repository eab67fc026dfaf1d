# How a replica read is proven fresh and safe, and how backends are shared out

## Safety without asking the replica

A standby shows a commit before the quorum has it, so a reply must be held. The starting design reads the
replica's receive and replay positions after the query. That is one more statement for each batch, on the
scarce resource, and it gives nothing for a result that is too large to hold until its end.

A standby can only have what the primary has flushed. So the proxy takes the primary's flush position from
any frontier answer asked for *after* the rows arrived, and releases them once the safe position has passed
it. The same rule releases a large result piece by piece. It costs no backend time, and about one round
trip more of latency under writes. The position query was not built.

## Freshness

The read waits until the frontier shows a replica at or past the fresh position. Sending it at once behind
a position check would waste a backend's time whenever the replica is a moment late, which under steady
writes is most of the time.

That made three trips in a row for one client on an idle database: 1,160 µs, against 294 µs on the primary
and 283 µs through PgBouncer (one run, loopback). So when the flush position has not moved for 100 ms, the
read goes ahead on the last known one. The answer that releases the reply also shows whether that was
right, and if not the read runs again. Sending a lone read to the primary would be faster still, but then
a lightly loaded cluster would never use its replicas, and nobody would find out that they cannot carry
the load until they had to.

## Read-only transactions

Holding a replica's backend for `BEGIN READ ONLY` would need a fresh position for each statement on that
one replica, and a replay when it lags or dies. Under read committed each statement has its own snapshot
anyway. So the block stays in the proxy, and its proven reads run one by one wherever is best. The first
statement that is anything else, or that uses `now()`, opens the real transaction on the primary.
Repeatable-read blocks always run there.

## Sharing backends between servers

The first rule was equal numbers: the pool with the fewest backends got the next. On the 15% mix in a
closed loop it gave a p50 of 20 ms and a p99 of 370 to 580 ms, against PgBouncer's 93 and 126 ms. The
primary had a third of the backends, and a write keeps one many times as long as a stacked read
does. Now users and databases get equal numbers, but one user's pools get equal *waits*. On a loaded
machine the p99 fell to 198 ms, against 153 ms for PgBouncer in the same run.
