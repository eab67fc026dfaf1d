# Where the primary's CPU went

**Decision.** Keep backends warm, and ask the agent less often while requests queue for the primary.

## The problem

The `app` mix got less from three servers than direct connections get from the primary alone, although 85% of it is reads.
We guessed that reads were staying on the primary, or that the temporary function set off too many checks. Both were wrong: replicas served all reads outside blocks, and the catalog took 7%.

This is a saturated primary on one core of a busy machine, by each process's time: PostgreSQL 18 as 1+2, 192 sessions in a closed loop, 32 backends. One run each.

| Share of the core | Direct | Before | After |
|---|---|---|---|
| Operations a second | 1,718 | 910 | 1,903 |
| Clients' backends that lived through the 4 s, or began in them | 87% | 30% | 52% |
| Those that ended | | 8% | 9% |
| The agent | 7% | 22% | 15% |
| Its reading of positions | 1% | 7% | 3% |
| Its reading of the locks, for which commits are visible | | 15% | 4% |
| Its watch on the catalog | | 7% | 4% |
| WAL senders | 3% | 4% | 7% |

So the agent had more than the clients, and the clients' backends were cold:

| Cause | Change |
|---|---|
| Each held cursor or advisory lock asked for a backend that had no other session's settings or functions, in case it went on to read them. That replaced one for every 400 operations | Only the first six of a stream do, and then one in 20 s. The rest avoid the names that anything is known to read, as a block does |
| A plan that has inlined a SQL function holds the right to execute it, so 2% of the reads had all plans discarded for another role | Not if `PUBLIC` may execute it |
| 1,450 frontier requests a second. The locks were read whenever a transaction took over 2 ms, which one always does | Requests are spaced by an eighth of the primary's queueing time, up to five times the usual gap. The locks get half of it, up to 25 ms |
| A temporary function's flags and those of a later insert added up to DDL's, so `DEALLOCATE ALL` and `DISCARD PLANS` followed | Only one statement's flags count |
| A session that left before its check was answered had the plans discarded: 60 times in 20 s | The question is put off until code runs. By then a refresh has mostly shown that nothing changed |

Spacing only under a queue leaves latency alone where the primary has room. A limit on the agent's own duty was only argued: it would slow a lone client beside one long transaction.

## What each change gains

`go run ./bench --only ^cost/app --host-cores 2`, 4 s after 9 s, three runs of each build. Each row adds to the one above. **The host was short of CPU in five rounds of six**, so only the whole gain is beyond the noise.

| | A second | The primary's µs | Its agent's part |
|---|---|---|---|
| Direct | 4,150 (3,390-4,760) | 510 | 22 |
| Before | 2,163 (1,596-2,580) | 903 | 170 |
| Pins | 2,255 (1,547-2,827) | 796 | 145 |
| SQL functions | 2,506 (1,695-2,819) | 773 | 145 |
| Spacing | 2,922 (2,704-3,974) | 581 | 90 |
| The temporary function | 4,038 (1,814-4,340) | 466 | 68 |
| Spacing for held commits, and the hash below | 2,980 (2,763-4,008) | 565 | 91 |

"Before" is far below the 0.9 times direct that commit d2ad233 had on a quiet host, with a shorter run. We did not find how much of that was the host.
With the rest, and the pool's changes, a quiet host gave 4,146 (3,235-4,990) against 3,881 directly.

## A large fleet

Twelve proxies sent 6,400 frontier requests a second for 4,800 operations, since only the readers' were bounded. And each temporary function set off the check of all 400 backends, at different times, which made 400 polls of the catalog a second.
Now all requests that are not urgent have a gap that grows with the fleet. A refresh within 25 ms of a poll makes only the proxies' own check, and polls if that finds anything.

Twelve proxies and 1+4 on ten quiet cores, with the mix at 1,500 a second. Medians of three runs, with CPU in % of a core:

| | Before | After |
|---|---|---|
| Frontier requests a second | 4,103 | 2,239 |
| The agent | 92 | 72 |
| Its session that watches the catalog | 18 | 9 |
| The whole primary | 222 (214-222) | 189 (176-191) |
| p50 and p99, ms | 4.5, 39 | 7.0, 42 |

## Migrations

The agent polled each millisecond for the fleet to know of a change, three times for each transaction, and is now woken. A session also asked for `currval` of every sequence that it had ever dropped, after each migration.
Together these took four transactions from 7.1 a second, on 72a1acf, to 9.6, against 23.8 directly. They were not timed apart.

## What a statement of the proxy's costs

[An earlier bill](own-statements.md#the-bill) ran each statement 200 times over. Among other work the caches are cold, and it costs four times as much.
Here `pgbench` added each to an ORM's block on direct connections. All variants ran at once on one core, so that they had the same noise.

| | The backend's µs | More than the block alone |
|---|---|---|
| The block alone, twice | 429, 434 | |
| `select 1` | 450 | 18 |
| `SHOW transaction_isolation` | 458 | 26 |
| The marker | 486 | 54 |
| The same without its four settings | 465 | 33 |
| The schema check | 485 | 53 |
| The check and the marker | 521 | 89 |
| Both in one statement | 522 | 90 |
| The hash of twenty settings | 497 | 65 |
| A sequence's state | 486 | 54 |
| `currval` after the commit | 484 | 52 |

Merging gains nothing: the cost is in setting up each call of a function. So the hash is now kept by the session's values and `pg_conf_load_time()`, and only that time is asked for.
The check, the marker, the xid, the sequence and `currval` still add about half to that block's backend. We see no way to 1.2 without a module in the server.

## What is left

- The pool still opens about five backends a second in that fleet.
- An idle agent and its sessions take over a tenth of that core. Its profile has no part above 20%, which is Go's monitor thread.
- In the server's log of the mix, the proxy's statements have 32% of the time: the check 12%, the settings 8% and the marker 4%. A block is checked at each request while its backend knows a custom setting that its session lacks.
- `ANALYZE` and temporary objects still set the check off. A backend cannot tell their invalidations from DDL's, so each backend's next request waits for a call to the agent.
- On point reads, 54% of a proxy's time is in system calls, and 37% in sending alone. The keeper's checkpoints take 5.5%, against an aim of 3%. No function of the relay's has over 1.2%.
- With four nodes or more a commit still waits for the agent, since [the gate](log-gate.md#what-it-does-not-replace) does not see a sender without a slot. Those requests are spaced like the others.

## Commit 2803f6e against e453cbd

The builds took turns on an idle 32-core machine, with PostgreSQL 18 as 1+2 and its files in memory. [Real programs](earlier-figures.md#real-programs) has the share of transactions that each rescues.

    go run ./bench --only '^cost/' --sides '^Holdfast$' --pg-bin DIR --host-cores 2 --rows 100000 --for 3s --warmup 2s
    go run ./bench --fleet --only fleet/crash --sides 40000 --pg-bin DIR --rows 100000 --backends 400 --rate 10000 --for 15s --warmup 5s

| The primary's CPU for each transaction, with its agent, in µs | Commit e453cbd | Commit 2803f6e | Ratio |
|---|---|---|---|
| TPC-B | 838 (804-910) | 780 (758-858) | 0.93 |
| An ORM's block with an id and a trigger | 749 (641-765) | 736 (695-749) | 0.98 |
| Row security by a setting | 461 (451-518) | 530 (519-564) | 1.15 |
| A function that writes | 219 (203-225) | 219 (208-260) | 1.00 |
| A job queue | 1,512 (1,313-1,768) | 1,493 (1,432-1,503) | 0.99 |
| A single `UPDATE` | 198 (154-202) | 207 (185-210) | 1.05 |
| `oltp_read_write` | 2,368 (2,103-2,453) | 2,400 (2,324-2,738) | 1.01 |
| `oltp_read_only` | 1,624 (1,527-1,777) | 1,699 (1,546-1,860) | 1.05 |
| Point reads, prepared | 14.2 (13.7-16.4) | 16.0 (14.2-17.9) | 1.13 |
| The `app` mix | 400 (358-474) | 370 (349-376) | 0.93 |
| Four transactions of a migration | 100,968 (96,774-111,429) | 106,207 (105,000-106,207) | 1.05 |

Only for row security do the ranges not overlap.

| A crash under 40,000 sessions, 12 proxies and 10,000 transactions a second | Commit e453cbd | Commit 2803f6e |
|---|---|---|
| Longest wait, ms | 128 (114-148) | 140 (109-236) |
| Errors | 7 (3-7) | 7 (6-7) |
| Dropped sessions and violations | 0 | 0 |
