# Who waits for the standbys: PostgreSQL, or the proxy?

## The problem

Connection time is the scarce thing, and a synchronous commit holds its connection, and its row locks, for a round trip
to the standbys. If backends committed asynchronously and the proxy held the acknowledgements until one shared
synchronous commit (a barrier) had returned, both would be free sooner. A first prototype,
[`experiments/commit-barrier`](../experiments/commit-barrier), gave 2.1x to 2.9x on single writes and 1.8x on
transactions that way.

That prototype broke a promise, though. An asynchronous commit is visible on the primary at once, so another client can
be shown a row that a failover then loses. To keep the promise, every reply of the primary must wait for a barrier:
reads, and each statement inside a transaction, since even `UPDATE 1` tells of a row.

## The numbers

[`experiments/who-waits`](../experiments/who-waits) has all three forms, and the ranges. Transactions a second on 1+6,
with 32 connections and round trips of about 3 ms:

| Traffic | PostgreSQL waits | Barrier, promise kept | Barrier, promise broken |
|---|---|---|---|
| The mix | 5,812 | 4,916 (0.85x) | 8,244 (1.4x) |
| The mix without explicit transactions | 10,083 | 13,136 (1.3x) | |
| Single UPDATEs | 2,729 | 7,466 (2.7x) | |
| Single UPDATEs, 9% on one row | 2,122 | 9,215 (4.3x) | |
| Transactions of three statements | 1,805 | 673 (0.37x) | |
| Write p99 on the mix at 3,000 a second | 39 ms | 89 ms | 43 ms |

## The choice

PostgreSQL waits. On the mix the safe barrier is slower and more than doubles the p99 of writes, because a transaction
now holds its connection through one barrier a statement in place of one in all. Old applications are mostly
transactions, which lose nearly two thirds.

We thought of using the barrier for autocommit writes alone. It does not help: once any commit is asynchronous, every
transaction beside it must hold its replies. The choice is one for the whole cluster. It would also bind clients that
connect to the primary directly, which would be shown unsafe commits with nothing to hold them.

## What it costs

An application made only of single writes gets a third or a quarter of what the barrier would give it, and the gap is
widest on a hot row, whose lock is held through the standbys' round trip. With PostgreSQL waiting, the most that Holdfast can
gain on such traffic is the backend's idle round trip, which [following a commit](following-a-commit.md) does. A cluster-wide
barrier mode is the largest known gain that we have left unbuilt.
