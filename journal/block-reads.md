# Reads within a block on replicas

**Decision.** A block keeps a backend on the primary, its *witness*, which begins it and locks its tables by parsing `select from ...`. Replicas answer its reads from the first on. That is on whenever a proxy has a crowd.

## The problem

The first design, at the end of this page, left each table's first read on the primary. An ORM reads each table once, so it gained nothing. A prototype that ran a block's
leading reads as if it had not begun gave 2.4 times the rate, but held no locks and moved `now()`.

## The time decides the design

`now()` must lie between `BEGIN` and the first reply, and no client says beforehand whether it will go on to a trigger, a `DO` block or `'now'::timestamp`.
A server's transaction time cannot be set: it is the arrival of the message that began it. Rewriting gives it back in a statement or a plain default, and nowhere else.
A transaction that several blocks share as their witness serves only the first that writes. So every open block needs a transaction of its own on the primary, or some block gets an error while nothing has failed.

That backend might as well take the locks. Then deadlocks, timeouts, direct logins, a paused proxy, a worker's death, an upgrade and a failover are exactly what they were.

| To lock | |
|---|---|
| `LOCK TABLE` | Needs a privilege on the whole table, and refuses a materialized view |
| Describe of a prepared `select from t` | A cached statement does not notice a new table that comes earlier on the search path |
| Parse of the client's own text | Exact errors, but much of the read's cost |
| **Parse of `select from t`** | One message. It also makes `SET TRANSACTION` too late, as the read would. Only an error's position must be translated |

## Three ways to keep the tables

[`other-locks.patch`](../experiments/block-reads) has the other two. In both the witness gets only `BEGIN`, and takes the block's locks before it runs anything.
The mix is four reads of five tables in 85% of blocks, and a read and two writes in the rest. PostgreSQL 18 as 1+2, 48 backends, 64 clients, a core each for the nodes, the proxy and `pgbench`,
which two idle clusters shared. Medians of three alternating runs of 3 s on a busy machine. CPU is in µs for a block, agents included.

| | Blocks a second | Primary | Proxy | `TRUNCATE` on a direct login | `LOCK NOWAIT` after the last block | A write past an `ALTER` that waits for the block |
|---|---|---|---|---|---|---|
| **The witness locks** | 708 (675-769) | 888 | 654 | Waits | Succeeds | At once |
| A holder for each proxy, replaced every 100 ms | 848 (839-1,006) | 612 | 524 | Waits | **55P03** | **Both hang, until `lock_timeout` fails the `ALTER`** |
| Locks only when work is announced | 807 (662-1,087) | 648 | 546 | **Succeeds, and the block's count goes from 1 to 0** | Succeeds | At once |

Either saves the primary about 30% more, by three wake-ups of five. Neither gives only what one server could.

- The holder's deadlock can be shown to the server, if the holder waits for an advisory lock of the block's. That was tried by hand and not built. It is then resolved after `deadlock_timeout`,
  so any shorter `lock_timeout` still fails, and all readers of the table stand still meanwhile. One idle block would also keep the holder's other tables, and whoever terminates the holder takes the locks of all its blocks.
- A direct `LOCK`, `TRUNCATE` or `VACUUM FULL` fires no event trigger, and a paused proxy answers no announcement. The prototype announces only within one proxy, so its figures are the design's best.

On the drill's `orm` mix a block has 0.7 such further wake-ups, and not three. There the gain would be small.

## What it gains

The same rig, with one idle cluster beside it. *Before* is the same commit with no crowd ever large.

| | Blocks a second | ms | Primary | Standbys | Proxy |
|---|---|---|---|---|---|
| Direct, 32 clients | 661 (630-737) | 48 | 1,364 | 318 | |
| Before, 64 clients | 901 (787-1,016) | 72 | 968 | 339 | 571 |
| **After** | 1,533 (1,493-1,538) | 42 | 555 | 510 | 471 |
| Before and after, 8 clients, two runs | 1,032; 1,174 | 8.3; 6.8 | 858; 625 | 313; 774 | 537; 632 |
| The same, 2 clients, whose reads do not move | 847; 872 | 2.4; 2.3 | 810; 767 | 356; 350 | 543; 531 |

Between sittings the machine's speed drifted by a factor of two. In a profile the primary's agent and its SQL were about 30% of what is left, and the writes about 20%.

`go run ./bench --only 'cost/oltp|orm/capacity' --host-cores 1 --backends 48 --rows 100000`, in single runs of 3 s, before the last change below. Each cell is a second, and the primary's µs.

| | Direct | Before | After |
|---|---|---|---|
| `oltp-read-write` | 422; 2,068 | 504; 1,673 | 495; 1,105 |
| `oltp-read-only` | 1,036; 890 | 774; 1,119 | 555; 375 |
| The drill's `orm` mix, at its capacity | 509; 1,455 | 287; 2,126 | 266; 2,303 |

So the aims of half the CPU and twice the rate are met only where blocks of reads are most of the traffic. Half of the drill's frameworks read outside blocks, and its costs lie elsewhere.
Long blocks lose in a closed loop: no core was full, and each of 14 reads waited for a frontier while its block held one of too few backends.

| Change | By itself |
|---|---|
| The witness locks by a Parse, and gets no round and no wait for visibility | 889 to 1,475 a second, and the primary from 1,101 to 563, in single runs |
| A block that only locked ends with no marker, and the next may follow its end in one packet | 710 (609-834) to 875 (728-895), and 996 to 831. Its `COMMIT` also survives a crash with no replay |
| A column that is named like an enum is no cast to a time, and a view's tables are locked with it | On the drill's `orm` mix, from 0.2 to 0.4 moved reads for each operation |
| Only a change that bears on the read keeps it on the primary | Any announced DDL had kept a fifth of that mix's block reads there. Not measured afterwards |
| A queue for the primary no longer spaces frontier requests out while blocks wait for them, which fed itself | Blocks of 14 reads: 390 (371-453) to 476 (451-793). The first mix: 768 (617-1,245) to 1,026 (457-1,056) |

A crowd is four clients waiting at once, averaged over 250 ms. It was set so that two never make one, and eight gained. Where the primary has cores to spare, a closed loop can still lose, since each read takes longer.
The first design's attempt to choose by latency failed, as told below.

## What we guessed wrong

- **That the lock could stand for a Parse when the backend is chosen.** A Parse is not asked which custom settings its block may go on to miss. Such blocks then had to move later, and one got 40001. The simulation found it.
- **That most ORM reads were detachable already.** `orders.status` was taken for a cast to the enum `status`, which kept over half of them on the primary.
- **That a witness's end could ride with the backend's next use.** It holds locks, so a `LOCK NOWAIT` after the `COMMIT` would fail. It rides only if another block is queued.

Not built: sending the lock and the read side by side, which is right only if another block has held that table throughout; and partitioned tables, whose locks depend on the plan.

## The first design

### The problem

A block of sysbench's 14 reads costs the primary about 2 ms while the standbys idle. We once ran a `READ ONLY` block's statements as separate reads, and [removed that](clean-backends.md#read-only-blocks): they held no lock, and `now()` moved.

### The options

| | Verdict |
|---|---|
| The whole block on a replica | Prototyped. Its locks stop nothing on the primary. Each of ten conflicting commands stopped replay for 1 s, and then ended the block |
| No block on any server, and a test of the WAL for lock records | Argued only. DDL does not wait, a reader can get 40001, and `now()` in a default or a trigger is late |
| The same, with DDL waiting for the fleet's readers at its announcement | Argued only. Direct `LOCK TABLE`, `TRUNCATE`, `VACUUM FULL` and `CLUSTER` fire no event trigger, and no server would see a deadlock through such a wait |
| **The block on the primary, with its first read of each table** | Chosen. The locks, the time, deadlocks and timeouts are the server's own. The primary still pays for `BEGIN`, one read and `COMMIT`, and lends a backend for longer |

The block needs two backends at once. In place of a second attempt within the session, a *delegate*, which is a session of the proxy's own, runs each read as any other, and the block takes only a whole and successful reply.
So the proofs of P6 and P7 are not written twice, and after any trouble the primary runs the read. An ORM's single read needs no rule, since a table's first read never moves.

### What it gains and costs

[`measure.py`](../experiments/block-reads): PostgreSQL 18 as 1+2, 32 backends, on three cores of a busy machine. The primary has one, both standbys one, and the proxy shares the third with `pgbench`.
Off, then on. Medians of three alternating runs of 2 s with 64 clients, and one run with two. CPU is in µs for a block, agents included.

| | Blocks a second | Primary | Standbys | Proxy |
|---|---|---|---|---|
| 14 reads, 64 clients | 624, 562 | 1,366, 855 | 325, 983 | 813, 927 |
| And four writes | 481, 436 | 1,826, 1,410 | 622, 1,358 | 995, 1,116 |
| 14 reads, 2 clients | 514, 228 | 1,245, 2,293 | 604, 2,941 | 1,151, 1,996 |
| And four writes | 309, 168 | 2,326, 3,443 | 1,193, 3,638 | 1,615, 2,927 |

Replicas answered 12 or 13 of the 14 reads. With many clients a core of the primary does 1.6 and 1.3 times the work. The rate did not rise, and this rig has no core to spare for the moved reads;
an earlier single run under more noise gave 203 and 428. So the aims of 2 and 1.4 times PgBouncer are not shown. With few clients it loses on every count, since few reads share a frontier request. That is why it is off.

On a quiet machine, with two cores for each node and 64 clients, `go run ./bench --only ^cost/oltp` confirmed it. Medians of three runs, off and then on:

| | Blocks a second | The primary's µs |
|---|---|---|
| 14 reads | 946, 479 | 1,900, 903 |
| And four writes | 703, 428 | 2,783, 1,763 |

### Choosing by itself failed

We meant to turn it on only while that pays. [`balance.go`](../experiments/block-reads/balance.go) sent one read in 64 to a replica, and more while those were answered sooner.
It never sent more. The primary's agent waits for the same CPU as the backends, so on a saturated core a frontier request took 2 to 20 ms where a read took 1 to 8.
The replicas are quicker only once nearly all reads have moved. A trial of everything at once would find that, and would slow the loads on which it loses. It was not built.

### What we guessed wrong

- **That a delegate could queue as any read does.** The blocks held the whole share, each waited 250 ms for a replica's backend, and none ended to free one: 19 blocks a second. It now queues for `replica_wait`, and only while the replicas' line has room.
- **That it could share its statement's shape.** The pool charges a block's time to its first statement. That shape became slow, so its reads were passed over, which kept the blocks slow: 4 of 13 reads moved, at half the rate of none.

### How we know that it is right

The simulation plays reading blocks among all its other traffic and faults, and `TestReplicasAnswerReadsWithinBlocks` compares them with a direct connection. Each of 15 mutants in `test/mutants` is caught.
One survived at first: it let a block's next statement run on the primary before that showed what a replica had. It now has a scene of its own.

## On a quiet machine

[Three alternating runs](earlier-figures.md#against-an-earlier-build) with one proxy core showed what the noisy ones had not. `oltp_read_write` fell from 874 a second to 647, though the primary's CPU for each fell by 36%.
The proxy's core was 90% busy or more in both builds, and a block now costs it 1,399 µs for 1,123. `oltp_read_only` kept its rate within the noise, at 30% of the primary's CPU.
So the rule should also ask which of the two is short of CPU: a proxy whose own thread is full gains nothing by moving a read. [That is now built](one-thread.md#what-each-change-gains).
