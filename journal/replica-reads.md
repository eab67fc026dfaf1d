# How a replica read is proven fresh and safe, and how backends are shared out

*The last section's equal waits have given way to [the scheduler's targets](scheduler.md), and no replica is chosen before a read is queued.*

## The problem

The first version never asked a replica anything. A read waited until the primary reported a replica at the fresh position.
Its reply then waited until a *later* flush position of the primary was safe, since a standby has only what the primary has
flushed. That cost no backend time, and we wrote here that it cost "about one round trip more".

On the fleet the mix had a p50 of 29 ms with round trips of 1 to 3 ms. Counting showed why. Under steady writes each
position is new when it is read, so each must travel to a standby and back before anything can be said of it:

| Round trips at the proxy | First version | Now |
|---|---|---|
| Until the read is sent | 2: fetch Fresh, then hear that a replica has it | 0.5, and the replica's time to flush and replay |
| The query | 1 | 1 |
| Until the reply is released | 2: fetch a flush position, then hear that it is safe | 0.5 |

## The rule now

A *probe* reads the replica's own positions, in a transaction of its own in the same packet as a stack of reads.
The one ahead proves the stack fresh, once Fresh is known. The one behind bounds what it can have seen, and the reply goes out when
Safe passes that. The first version's evidence still counts, and is all there is for a result too large to hold, for a
probe that fails, and for a deep stack while nothing is written.

When to send is then only a guess, and cannot break a promise. The proxy sends a read a learned lag after its frontier
request, to a replica that is reported to have what was already safe. A miss raises the lag 24 times as much as a hit lowers it.
A read that missed keeps its Fresh and waits for the report, so it misses once at most.

## The numbers

1+6 on PostgreSQL 18, one proxy, 1,500 reads and 300 writes a second, every packet delayed 1 ms each way, on an otherwise idle
32-core VM. The client's own round trip is included. Median (range) of three alternating runs of
[`experiments/replica-reads`](../experiments/replica-reads). Replicas served every read. The last column includes the warm-up.

| | Read p50, ms | p99, ms | Reads run twice |
|---|---|---|---|
| First version | 20.3 (19.9-23.2) | 58 (54-67) | 0 |
| Wait for the report, probe behind | 14.4 (12.6-14.7) | 34 (31-37) | 0 |
| Send at once, between two probes | 13.8 (12.9-14.1) | 33 (29-34) | 56% |
| **Send after a learned lag, between two probes** | 11.3 (11.1-12.4) | 26 (25-28) | 4% |

Aiming at 0.5% or at 14% of misses gave p50s of 12.6 and 14.4 ms against 9.5, on 1+2 and a busy machine. The ranges overlap, so 4% is
not shown to be the best value.

One client alone on loopback, with no writes, went from 661 µs (640-669) to 546 (477-555), where a read on the primary takes 290. The
query and the fetch of Fresh now overlap, and what is left is that fetch: four wake-ups, through the agent to PostgreSQL and back.
Sending a lone read to the primary would be faster, but then a lightly loaded cluster would never use its replicas, and nobody
would find out that they cannot carry the load until they had to. [It now is, after a second](witnesses.md#the-lone-client).

**What it cost.** Under writes a stack takes up to two more statements on its replica. The mix in a closed loop of 500
sessions on four busy cores ran at 5,800 to 9,400 a second against 5,800 to 9,000. Its p50 fell from 72 to 52 ms, and its p99 *rose*
from 131 to 255 ms. We take that for the closed loop: sessions that no longer wait in reads queue for the writes.

## What we guessed wrong

- **That sending at once would do.** Fresh is read half a round trip after the read leaves, so it is newer than anything that the
  replica can have by then. More than half of the reads ran twice.
- **That the greater of the receive and replay positions bounds what a standby shows.** A commit is visible before the replay position
  includes it, and the receive position covers that only while the WAL comes from the receiver. After a restart, or with a `restore_command`,
  it comes from files. PostgreSQL reads files only while no receiver runs (`WaitForWALToBecomeAvailable`), so the probe first asks whether one does.
  We found this by reading, and have not reproduced it on a server.
- **That a read's proof belongs to its attempt.** A session can be given one replica's backend, lose it to a pause, and get another's.
- **That simple-protocol reads had a hot spot.** Three quarters of the proxy's time is in the kernel, at 1.04 sends and 1.4 receives a read,
  and no function of ours takes 2%. A 30 µs nap between polls cut the receives to 1.1 and the polls by three quarters, and
  *lost*: 41,900 reads a second (40,400-45,100) against 46,700 (46,600-50,000). The first version gave 46,700 (45,500-48,300).
  The lead over PgBouncer depends on the machine. On four cores that other work kept busy it was 1.0x to 1.1x for simple reads, 1.3x for
  extended and 1.6x for prepared, and the first version was no better there.

## Not built

- **A smaller Fresh.** What the quorum has flushed is a round trip older than the primary's position, and would let a read go at once.
  But it drops when a standby acknowledges and dies. A sound bound must account for every sender that came and went between two samples, and for changes
  of the quorum. It would save half a round trip and the replica's flush, and put P6 at the mercy of that accounting. [A later entry](witnesses.md) does that accounting.
- **Pushing Safe.** Under load a proxy asks for Fresh all the time anyway, and each answer carries Safe. A push would save a sixth of a round trip on average.

## How we know that it is right

The relay's simulation has a standby whose receive, visible, replay and reported positions move apart, which sometimes
replays from an archive, and a frontier whose answers take time. Each row is checked when the client gets it.
We broke the rule in ten ways, and `TestReplicaReadsAreFreshAndSafe` failed on each:

| Break | Schedules of 300 that fail |
|---|---|
| Freshness is never checked | 139 stale |
| The reply is released before Fresh is known | 38 stale |
| The receive position counts as replayed | 33 stale |
| The probe behind counts for freshness | 2 stale |
| A report from after the read counts | 1 stale |
| Fresh is taken for Safe | 123 unsafe |
| The replay position alone is the bound | 70 unsafe |
| The probe ahead is the bound | 37 unsafe |
| The receiver is not checked | 33 unsafe |
| The receive position alone is the bound | 17 unsafe |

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
