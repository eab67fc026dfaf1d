# Who waits for the standbys: PostgreSQL, or the proxy?

**Decision.** Either, by the traffic. PostgreSQL waits by default. Under a flood of single writes the whole cluster
[changes mode](commit-mode.md): commits do not wait, and the proxies hold all that the primary says until it is safe.
Queued writes then [share a backend](stacking-writes.md).

## The problem

Connection time is the scarce thing, and a synchronous commit holds its connection, and its row locks, for a round trip
to the standbys: about 13 ms on the fleet. Single writes ran at 0.8x to 1.2x PgBouncer. If backends committed asynchronously and
the proxy held the acknowledgements, both would be free sooner. A first prototype,
[`experiments/commit-barrier`](../experiments/commit-barrier), gave 2.1x to 2.9x on single writes and 1.8x on transactions.

That prototype broke a promise, though. An asynchronous commit is visible on the primary at once, so another client can
be shown a row that a failover then loses. To keep the promise, every reply of the primary must wait:
reads, and each statement inside a transaction, since even `UPDATE 1` tells of a row.

## Neither side wins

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

A transaction holds its connection through one wait a statement in place of one in all. Using the barrier for autocommit writes
alone does not help: once any commit is asynchronous, every transaction beside it must hold its replies. So 0.1.0 let PostgreSQL
wait, always. The choice is one for the whole cluster, but it need not be made for all time, and we came back to it.

## Where a reply is held

| Option | What became of it |
|---|---|
| In a queue before the client's socket, while the session goes on | Not built. It is the least code until a failover. The session has by then forgotten the journal, and moved past requests whose answers it must take back |
| **In the session, which stops where it would have answered** | Built. A failover finds it exactly as if its last replies had never come, and the old recovery does the rest |

All output already passed through one function, for the digests. That function now gives nothing while anything in the
buffer is unproven, so a path that forgets to wait hangs instead of leaking. The wait itself is the one that replica reads use: a
ticket for the next frontier, and the position in its answer becoming safe.

- **A commit that waited proves its own replies,** since its record follows all that it saw. But only if its marker gave a row: `UPDATE 0`
  has no xid, so its commit waits for nobody. And only if it succeeded: a deferred check's error can tell of a row too.
- **The backend goes first only if the transaction leaves nothing in the session.** Otherwise the session keeps it while it waits, and notes its settings afterwards.
  That is also the rule for which commits may skip the wait, so a lost commit has nothing to take back. The exception is `lastval`, which
  nearly every insert changes. Its value is kept aside until the proof.
- **A part of a result is promised by its length.** Replicas' parts are released whole. Here that would send the last tag along with a notice, before the commit.
- **Notifications have their own queue.** The catalog cannot tell `NOTIFY` from `nextval`, and a trigger may be newer than the catalog.
- **Replies to Parse and Describe are held too.** They tell only of the schema, whose commits always wait, and exempting them would save
  `lib/pq` one wait in two. We kept the rule without exceptions.

Our first version stopped the session whenever all its replies were in. A `BEGIN; INSERT; COMMIT` in one Query then waited before its COMMIT, with
nobody to tell. A test that expected to see that commit on the primary found it.

## The first numbers were poor

Single writes, closed loop, 4,000 sessions, 12 proxies, 1+6, one run each. Hosts drift by a third between jobs.

| | 400 backends | 48 backends |
|---|---|---|
| PgBouncer | | 5,353 |
| Held replies | 10,124 | 7,255 |
| With no Flush ahead of the marker | 12,403 | 8,906 |
| And a marker that only turns the wait off: no lock, no record (unsafe) | 12,687 | |

We expected the marker's CPU to be the limit. On one machine it costs 13 µs beside an UPDATE's 68, but removing it all gained 2%, so we left it.
The limit was the primary's network, which carried 13 to 18 packets for each write, most of them for the standbys and the frontier. A backend's round trip
took 5 ms. So packets mattered, and the round trip had replaced the standbys as what a backend waits for. [Stacking](stacking-writes.md) removes that.

The Flush sends a statement's reply before its commit starts, so that a crash during the wait cannot lose it. A commit that does not wait needs
none. We forgot that the server may make it wait after all, when the log has passed the permit. A crash at twice the capacity then gave 13 clients
08007, "it did commit". The Flush now comes back when the permit runs short.

[The fleet's figures](earlier-figures.md#a-fleet-on-separate-machines) have all of these changes.

## What the tests found

The relay's simulation has a primary that loses what the quorum lacks, an agent that changes mode, and leases that lapse. Rows, tags, errors and notices
carry the number of commits that their server showed, which is checked at the moment of writing to a client. In 3,000 schedules it found one fault: a reply
waited for log that nobody would flush once the mode had ended. [Mutants](../experiments/held-replies) show that it can find more. Three passed at first; two
needed a new case, and the third is guarded twice.

Two older faults came to light because the waits made their windows wide:

- A client that left between its `SET`'s commit and the proxy's noting it left the setting on the backend for the next session.
- Recovery wiped the note that a session must end. A listener with a statement under way at a failover stayed connected, and deaf.

## How long a reply may be held

A held reply was first refused after 9.5 s, whatever the cause. So a quorum that lagged, but moved, gave 08007 where the server would simply have waited.
It took less lag than that. The proxy remembers 1,024 answers of the frontier, half a second's worth on a fast network, and an older ticket took the oldest
position that was left. While the lag was longer, that target moved as fast as the quorum did. On PostgreSQL, with the mode forced on, a log that
grew steadily and 2 s of delay on its way, every write got 08007.

The frontier now follows one ticket at a time until it is safe, which needs no memory for each reply and bounds the wait at twice the lag: 4.0 s in that run, with no error. The limit counts from
the quorum's last progress. Holds that have ended no longer add up either: a cursor read with Execute and Flush is one request, and was refused once they came to 9.5 s.

## What it costs

- In the mode, each read on the primary and each statement in a transaction takes about a commit longer, and a large result moves 1 MiB for each wait.
- A repeatable-read commit that the server had finished can still get 40001.
- Clients that connect to the primary directly are shown unsafe commits, with nothing to hold them.
- In every mode, a proxy without a lease now holds replies that it used to pass on.
