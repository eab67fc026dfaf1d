# Freshness: do readers wait, or writers?

## The problem

A read on a replica must see every commit acknowledged before it began, through any proxy. Someone has to pay for that
with a wait. Reads are 85% of the traffic, so charging them looked suspect, and we built the other side to find out.

## The options

- **Readers wait.** A read waits for the primary's flush position, asked for after it arrived, and then for a replica
  that has replayed that far. Writers pay nothing.
- **Writers wait.** Replicas hold leases. A commit is acknowledged only when every leased replica has applied it, so a
  read can go to any of them at once. We built its strongest form, in which the backend is freed before the wait. A
  replica that keeps a writer waiting for 200 ms loses its lease, and writers go on when the 300 ms term has run out.
- **Nobody waits.** Reads go to the primary. This is what a plain pooler must do to keep the promise.

In the first two a replica's reply is still held until the quorum has what it may have seen.

## The numbers

From [`experiments/who-waits`](../experiments/who-waits), which has the ranges: the mix on 1+6, with 32 connections
and round trips of about 3 ms.

| | Readers wait | Writers wait | Primary only |
|---|---|---|---|
| Most transactions a second | 5,812 | 6,299 | 4,628 |
| Read p50, p99 at 3,000 a second (ms) | 12.6, 33 | 4.9, 20 | 4.5, 14 |
| Write p50, p99 | 17, 39 | 23, 44 | 17, 37 |
| One replica stops replaying: read p99, write p99 | 22, 27 | 194, 475 | |
| The same: longest wait | 39 | 514 | |

The stalled run of readers is faster than the healthy one only because the network drifted.

## The choice

Readers wait. The two have the same throughput within the noise, because neither wait holds a connection. When all is
well, writers waiting is plainly better for latency: it saves each read two round trips and costs each write two. But
it makes every writer depend on the slowest of six replicas. One stalled replica stopped all writes for half a second,
and the reads queued behind them in the same sessions. That is as long as we allow for the death of the primary, and
replicas stall far more often: a recovery conflict or a large index build is enough. A shorter lease would shrink the
stall and revoke healthy replicas more often. It would also make freshness depend on a second set of leases and clocks.

## What we guessed wrong

We expected the readers' wait to cost one round trip. It costs between two and three: the request for the position has
to start after the read arrives, and word that a replica has replayed it comes a trip later. So **replica reads buy
capacity and cost latency**. While the primary has CPU to spare, reading from it is faster, and `replica_reads = false`
is the right setting for an application that cares for nothing else.

The product has since cut that wait by [probing the replica](replica-reads.md), which this prototype did only for safety.
