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
