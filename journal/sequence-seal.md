# A new primary must not issue a value that a client has seen

**Decision.** A reply that may show a sequence's value waits until the quorum has the log of the draw, unless a *reservation* covers it. A reservation is a row in the replicated catalog that has any later primary
take the sequence to a floor, and on by a span, before it serves. We call that move the *seal*.

## The problem

`nextval` is logged, but nothing waits for that record until the transaction commits. So the winner of a failover may never have heard of a draw.
Before the seal, an open transaction saw id 1, and after a crash another client got id 1 too (2 of 3 tries on PostgreSQL 18). The first got 40001, which
looks harmless until the value has left the transaction. A client in the style of Hibernate draws once for a block of 50 ids and keeps the block after a
rollback. Another got the same block, and the retry failed with 23505 (6 of 6).

## Our first answer was not enough

Proxies sent *claims*, the ranges that they had shown, to every agent with their ordinary reports, and the winner moved past those. It cost 0.97 of the speed. But a claim followed its value by up to 25 ms, so a proxy that
froze or died with the primary left some unsaid. Agents kept claims only in memory. And each failover waited up to 100 ms for a frozen proxy's. The test had slept for 200 ms before it froze the proxy, and the drill excused any proxy that was out of reach.
A claim has to come before its value, and to be as durable as a commit.

## Options

The first five were tried in a prototype, with replication stalled before a crash.

| Option | Result |
|---|---|
| Let the unique index decide | 52 innocent inserts got 23505, and a table without a key got 30 duplicates |
| Advance every sequence by a margin | 7.2 s for 100,000 sequences, and an int4 overflowed. No margin is right for a bulk insert |
| `setval(greatest(...))` with no lock | It took a busy sequence back: over 21,000 duplicates |
| Lock with `ALTER SEQUENCE ... START WITH`, and roll back | That makes a new file, so the rollback undid the move |
| Lock with `ALTER SEQUENCE ... OWNER TO` its owner, `setval`, and roll back | No duplicate. The claims used it. A bounded span can simply be drawn, which needs no lock |
| Always hold the reply until the quorum has the draw | Right, at 0.56 of the speed. It remains the fallback |
| Hold it only past the 32 values that PostgreSQL logs ahead | Only argued. At 10,000 draws a second a record lasts 3 ms, about as long as it takes to learn that it is safe. Reading `log_cnt` also takes `SELECT` on the sequence |
| Claims ahead of use, acknowledged by the agents | Only argued. They go with an agent's restart, and any agent may win, so one that is down stops all grants |
| Reservations as messages in the log | Only argued. Every failover would scan for them, and any user could forge one |
| Reservations in a table | Only argued. It would show in dumps, publications and ORMs' schemas |
| **Reservations as names in `pg_replication_origin`** | It is logged, shared by all databases, written only by superusers, and in no dump. An origin that is never used takes no slot |

## Why it holds

- The proxy reads `pg_sequence_last_value` after a statement that draws, in the same packet. That is at or past what was shown, also with `CACHE`, and unlike `currval` it cannot fail the transaction.
- Once the quorum has the log of the time of a reading, that reading is an *anchor*. A reservation's floor is an anchor, rounded down to half of its span.
- A later primary moves the sequence at least a span past the floor. So a value within the span of the floor is shown at once. Any other waits.
- A proxy relies on one for 10 s from its request, and the agent drops it after 15. The record of the drop follows those of all the draws that relied on it.
- The winner needs nothing from any proxy or other agent. A second failover finds the same rows, and moves the sequences again.

The span is six times the sequence's lead over its anchor, rounded up to a power of two. It also doubles, up to 8,192, while floors last less than a second. A sequence gets none for its first eight readings, or if it has less than 256 spans left.

## What it costs

On a busy sequence, nothing that we could measure: 2,475 blocks of `INSERT ... RETURNING id` a second against 2,389 with claims, and 1,387 when every reply waits. [The machine was shared](../experiments/sequence-seal/README.md), and the ranges are wide.

`BenchmarkSeal` on PostgreSQL 18, on a shared machine with several times as much load as cores. Each figure includes a login. With no reservation, one query finds that out.

| Sequences | Span | The seal |
|---|---|---|
| 1 | 64 | 18 ms |
| 10 | 1,024 | 22 ms |
| 512, the most | 64 | 43 ms |
| 4 | 65,536, the most in all | 138 ms |

It starts at the promotion, and overlaps the wait for the standbys. Under Patroni there is no such head start, so its whole time is added.

Three costs are new. A sequence that is seldom used pays a wait for the standbys at each shown draw. While the standbys are stalled, such a draw is not answered, just as a commit is not.
And the built-in database keeps no reservations, so there every shown draw waits.

## A wrong guess

The built-in database logged a sequence only with a commit, so the log of the time of a reading did not cover it. The test with a paused proxy found that. It now logs the value when it is read.

## A sequence that is set back

At first a reservation was only a distance from the latest anchor, renewed every 5 s whatever the rate. That needed the winner to have the sequence at its anchor or beyond. [A tester showed](bugs/value-shown-under-a-void-reservation.md) that `setval` breaks that, and the other forms followed.

| Change | How a proxy learns of it | Cost |
|---|---|---|
| `RESTART`, `TRUNCATE ... RESTART IDENTITY`, any `ALTER SEQUENCE` that bears on `nextval` | The file number, read with the value. A new file has no anchor and no reservation | Two cache lookups in a query that was there |
| `setval` through a proxy | It is announced when it has run, and again before its transaction is acknowledged, and each proxy drops that database's anchors | A round trip to the fleet for that transaction, and one wait for each busy sequence |
| Any other `setval` | A reading behind the anchor | None |

Not taken, and only argued:

- Running `setval` as an exposure. A proxy that holds replies for another reason is not asked to quote one, so it can miss a short one, and a migration would keep the fleet holding for hours.
- Having the winner read the sequence's last records. `pg_walinspect` does not show their values, and a `setval` looks like a `nextval` there.

## The floor

One form was left: [a direct `setval`, after which the sequence catches up](bugs/direct-setval-goes-unnoticed.md) while the standbys lag.

| Option | |
|---|---|
| Read the sequence before the statement too | Only argued. It misses a sequence that another client has taken forward again |
| Proxies tell the winner what they have shown | That is the claims again, which a proxy that dies with the primary leaves unsaid |
| **The reservation names a floor, and the proxy counts from there** | Nothing has to be noticed |

We had turned a floor down because "the anchor moves every millisecond, and the floor every 5 s". That was a wrong guess: the floor can move as often as it must, and a wider span makes that about once a second.
To move it takes the agent one statement and a commit. It takes no login, since the origins' catalog is shared, and one look at the sequence serves for 65,536 values.
The price is a wider gap: at 1,000 draws a second the span was 8,192.

The floor may be any distance ahead, so the winner uses `setval` under the lock from the options above. Only a sequence that is behind its floor gets that.
A floor names the sequence's file, so a restart voids it. A cycling sequence that is more than half of its range behind is taken to have cycled.

The floor would also undo a `setval` that was meant. So the announcement stays: once every proxy has heard it, the agent drops the floors that were granted before.
A direct `setval` is undone by a failover in the next 15 s, which is a gap and no duplicate.

The span keeps an origin of its own, and the floor is never past what the quorum has. So a winner that knows no floors still moves far enough, unless the sequence was set back.

## What it does not cover

- Draws on a direct connection.
- A sequence on which the winner's server refuses to draw for 5 s. The epoch [then opens with a warning](bugs/epoch-opens-unsealed.md), and the agent goes on trying.
