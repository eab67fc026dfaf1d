# Whole transactions beside PgBouncer

**Decision.** A block keeps its backend, and each of its statements keeps its check. So blocks run at about PgBouncer's rate, and the target of twice that is **missed**.
We fixed the two gaps that were waits and not work: pipelined reads, and temporary functions.

## The problem

The target was twice PgBouncer on TPC-B and sysbench with one pooler core. An earlier measurement of 3599dc4 had 1.3x to 1.6x, and safeguards had since added statements to every block.
[`experiments/transactions`](../experiments/transactions) gives the rate with each side's CPU. [The manual](earlier-figures.md#one-pooler-core) has the method and the table: 0.8x to 1.2x.

The machine was otherwise idle, but runs of 2 s differ by up to a quarter. So only differences of that size are sure.

| A second | 3599dc4, three runs | 737529d, in turn with those | c9a1cd8, two runs earlier that hour | Just before these changes, in turn with those |
|---|---|---|---|---|
| TPC-B, prepared | 3,116 (2,286-3,397) | 2,563 (2,515-3,020) | 2,862, 2,906 | 2,152, 2,623 |
| `oltp_read_write`, prepared | 967 (850-1,145) | 1,063 (1,005-1,154) | 1,038, 1,106 | 976, 806 |
| The same as text | 1,170 (1,046-1,262) | 1,016 (900-1,091) | 1,225, 1,051 | 978, 1,076 |
| `oltp_read_only`, prepared | 1,419 (1,403-1,490) | 1,413 (1,276-1,477) | 1,573, 1,246 | 1,301, 1,187 |

We could not reproduce 1.3x to 1.6x even with 3599dc4, which has 1.05x to 1.3x here. That measurement had PgBouncer 1.25.2 and this has 1.24.1, with room for all 400 statements.
The safeguards have cost perhaps a tenth. TPC-B has 50 branches for 48 backends, so its locks bind about when the pooler does.

## The roofline

| For each transaction | Client's requests | Sends by PgBouncer | By Holdfast | Its own statements | Pooler's core allows | Primary's four allow | Measured |
|---|---|---|---|---|---|---|---|
| TPC-B, prepared | 7 | 14 | 13 | 8: isolation level, xid, 5 checks, marker | 3,000 | 4,100 | 2,563 |
| `oltp_read_write`, prepared | 20 | 40 | 39 | 21 | 1,070 | 1,240 | 1,063 |
| `oltp_read_only`, prepared | 16 | 32 | 31 | 16 | 1,420 | 1,940 | 1,413 |
| A prepared point read | 1 | 2 | Little over 1 | A check for each stack | 43,000 | | 42,969 |

TPC-B's counts are from `strace`, and the others follow from the protocol. Direct, a request is one send each way, with none of those statements. As text, the server also answers
each statement of a block in two packets, since a Query flushes before the check runs.

**The pooler's core binds, and the kernel has two thirds of it.** In a profile of `oltp_read_write` as text, on a busy machine, sends took 53%, reads 11%, the wait 3%, and the rules and the runtime the rest.
No function of ours had 3% to itself. With no rules at all we would gain 1.5x. A statement in a block must wake one backend and then one client, whoever carries it.

**The primary is next.** Through PgBouncer it spends 3.0 ms on `oltp_read_write`, which allows 1,330 a second, or 1.46x PgBouncer. So on four cores no pooler can reach 2x while the primary runs those statements.
Backends do not bind: they are idle in their blocks, waiting for the pooler.

## Options

| Option | Result |
|---|---|
| Run a block's leading reads as if it had not begun, stacked and on replicas | Not built. It is the only one that saves sends. `oltp_read_only` with `--skip_trx` shows the most that it could give: 1.5x PgBouncer, at a ninth of the primary's CPU. But the block would not keep its tables' locks, so a `TRUNCATE` or `ALTER` could come between two of its reads |
| No check for [direct schema changes](direct-changes.md) within a block | Built as a patch, to price it. The table below. It is unsafe, and checking only at the commit would be too: the client has had its rows by then, and a failover can come first |
| No check for a statement that the block has already run | Only argued. Its locks keep its tables as they are, but a backend can still hear of a new function, or of a table earlier in the search path. It would spare half of sysbench's checks and none of TPC-B's |
| One statement for the isolation level, the xid and the first check | Not built. On a warm backend the first two were lost in the noise of a 25 µs read, and the check added about 7 µs |
| Send a Query as Parse, Bind and Execute, to save the second packet | Only argued. Errors and the server's log would differ |
| Keep the check's portal open, and fetch a row each time | Only argued. It would hold a snapshot for the whole block |
| **Keep a journal's buffer once it has grown** | Growing it was 2% of that profile. The gain is below the noise |

| Three alternating runs | With the check | Without | The primary's µs, with and without |
|---|---|---|---|
| TPC-B, prepared | 2,663 (2,493-3,008) | 2,781 (2,728-2,819) | 935, 858 |
| `oltp_read_write`, prepared | 985 (976-1,004) | 912 (870-1,171) | 3,263, 3,224 |
| The same as text | 1,082 (1,057-1,154) | 1,199 (1,185-1,242) | 3,273, 2,877 |

We had guessed that the check was the whole loss since c9a1cd8. Only text shows it clearly, at 10%.

Point reads are at 2.1x prepared, 1.6x extended and 1.4x simple. Ours cost the same 23 to 26 µs in each mode, with the send to the client that no stacking saves. The ratio varies because PgBouncer's cost does.

## Pipelined reads that each have a Sync

Each was a transaction of its own, with a round trip, a frontier request and a check before the next was sent. Now up to `stack_depth` of them that have already arrived go to a replica as one attempt, a *train*.

The client is given nothing until all are in. That lets every difficulty have one answer: after an error, a slow read or 64 KiB of output, the train is thrown away and its requests run singly. That costs each of them one more run.
A cancel, or an error of the proxy's, falls on the first request. Trains do not go to the primary, where a view that had just been redefined could write. Pipelined Query messages do not form them either.

A reader who checked trains for stale answers found one beside them. A Parse and Sync that waited for a replica had taken a ticket. If the proxy then answered it by itself, nothing ended the attempt,
and a read that the client had sent meanwhile ran on that older ticket. Staged, it showed 190 commits where 194 had been acknowledged. The ticket now ends with any request that reached no server.

## Temporary functions

Sequelize's `findOrCreate` makes a function in `pg_temp`, calls it and drops it. A trace showed two announcements to the fleet and two fetches of the catalog for each, about an object that no catalog has.
Such DDL is now treated like that of a temporary table, unless it cascades. It still sets the backend's check off, so the agent takes a look each time, which is the likely rest of the gap.

## What those two gain

One client, three alternating runs. Each workload meets only one of the changes.

| A second | Direct | Before | After | The primary's ms of CPU, before and after |
|---|---|---|---|---|
| Pipelines of 100 reads | 126 (118-126) | 37 (36-38) | 97 (96-103) | 18.8, 3.4 |
| The statements of `findOrCreate`, sent by pgbench | 415 (398-432) | 67 (60-69) | 132 (123-136) | 12.8, 5.9 |

Other reads pay one comparison in the survey. Point reads were at 44,075 and 44,743 before, and 41,825 to 43,784 after, in another sitting.
