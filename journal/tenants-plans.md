# What the primary does for an ORM's request

**Decision.** Five changes that keep backends warm, and ask only about what a session's search path leads to. **The aims of half of direct's CPU and twice its capacity are missed.** [What is left](#what-is-left) says why.

## The account

[`account.py`](../experiments/primary-account) on a quiet machine of 32 cores: PostgreSQL 18 as 1+2, four cores for the primary, 64 backends, 256 sessions through two proxies and 128 directly.
The drill's `orm` mix at 3,000 a second, with `pg_stat_statements` tracking plans on both sides. Single runs of 6 s after 10 s, before the changes. In µs for an operation:

| | Primary | Clients' backends | Agent | Its SQL | Other processes | p99, ms |
|---|---|---|---|---|---|---|
| Direct | 874 | 763 | 49 | 21 | 42 | 13 |
| Through proxies | 1,022 | 609 | 184 | 110 | 119 | 189 |
| Without migrations, after 20 s | 909 | 516 | 163 | 105 | 125 | 610 |
| Without temporary tables and `ANALYZE` | 829 | 463 | 154 | 98 | 115 | 78 |
| Without those three, or a path for each request | 642 | 371 | 139 | 84 | 46 | 50 |
| The same, direct | 799 | 685 | 50 | 20 | 43 | 8 |

| The primary's statements | Runs | Planned | µs |
|---|---|---|---|
| The application's writes, direct | 0.34 | 0.30 | 67 |
| The same through proxies | 0.34 | 0.34 | 102 |
| Its reads, of 1.76 directly | 0.14 | 0.14 | 56 |
| Checks, with the facts that ride on them | 0.56 | 0.40 | 69 |
| Markers | 0.28 | 0.23 | 13 |
| `set_config` | 0.52 | 0.19 | 10 |
| `currval` and `lastval`, without those that failed | 0.24 | 0.21 | 6 |
| The agent's barriers | 0.09 | | 2 |

Lone reads were not the trouble: 3 in 1,000 stayed on the primary. Nor had block reads stopped at 0.4, since 0.72 to 0.89 moved.
Nearly every statement of the proxy's was planned anew, though, so backends were being emptied all the time. And the 75 µs more of other processes were the gate, reading errors in the server's log.

## Each change

Counts from a busy machine, at 400 to 500 a second through one proxy. Each is one run with the change, beside one without.

| Change | Why it is exact | Before | After |
|---|---|---|---|
| **An insert follows only the sequences in its footprint.** It had asked for `currval` of each tenant that its session had served, and waited for the quorum before showing an id | No other schema can be reached. A statement that leaves a cursor or a deferred trigger, or meets a change, follows all as before | 0.2 errors in the log and 0.11 barriers for an operation | About 0.01 errors, and barriers fell off the list, below 0.05 |
| **A parameter's plain type adds its own schema to the footprint**, where it had added all. The first change did nothing for half of the inserts without this | Such a type sets nothing off | | Counted with the first |
| **A read that a migration sends back from a replica is not banned** | A ban only chooses where to run | 7 bans kept 903 reads of 6,500 on the primary | No ban |
| **The check of domains has its OIDs in its text**, for a database's first eight sets | The same query | Planned six times for each backend and path | Once |
| **A session whose transactions begin with their temporary tables leaves that backend free otherwise** | A preference | 29 of 76 such transactions spoilt another backend, and 52 backends were closed in 25 s | 4 of 52, and 15 |

## Two that were taken back

Both gave wrong answers, which a tester found within the hour. [Their patches](../experiments/kept-plans) are kept, and the figures below still include them.

| Change | Gain | Why it is wrong |
|---|---|---|
| Code with no query and nothing folded keeps its plans across the planner's and output settings | 184 discards ahead of a trigger in 25 s fell to 8 | The analysis lists only some of what the planner folds. `coalesce(1/3.0, new.f)::text` was stored with another session's `extra_float_digits` (`trigger_keeps_anothers_output_setting`) |
| With it, `standard_conforming_strings` counted by its reported value | Counted above | By reading: the report comes only at ReadyForQuery, so a call behind a `SET` in the same Query would be planned under the wrong value |
| An announced change of tables scrubs no backend, and code discards only if its footprint has changed | 0.036 scrubs for an operation fell to 0.007 | A footprint lacks the names in a body's constants. `pg_relation_size('t')` kept its old table for new sessions (`plan_keeps_a_shadowed_regclass`) |

The look for a reload rests on the same list of what is folded, so `COALESCE`, `CASE`, `GREATEST` and `LEAST` have joined it. The list is still by hand. A form that it misses keeps its plan across a reload for new sessions, as it does for old ones on any server.

## Together

The same machine and script with four proxies, 5 s after 8 s: medians and ranges of three alternating runs. "After" also has that day's work on the proxy's thread, the pool and the frontier. No run had an error or a violation.

| | A second | Primary, µs | Clients' backends | Agent and its SQL | Other processes | p50, ms | p99, ms |
|---|---|---|---|---|---|---|---|
| Direct | 3,000 | 793 (730-824) | 690 | 64 | 40 | 1.6 | 9 (8-9) |
| Commit 10bb769e | 3,000 | 1,012 (1,008-1,101) | 549 | 344 | 118 | 14.7 | 85 (76-4,880) |
| **After** | 3,000 | 814 (775-835) | 437 | 327 | 50 | 10.9 | 63 (52-63) |
| Direct | 4,500 | 701 (670-705) | 622 | 42 | 37 | 1.9 | 14 (12-14) |
| **After** | 4,500 | 673 (673-725) | 428 | 204 | 42 | 20.8 | 502 (268-1,840) |

The host withheld CPU in the worst run of 10bb769e. So an operation now costs the primary what it does directly, where it cost 1.3 times as much.
Capacity is between 3,000 and 4,500 a second, and direct's is between 4,500 and 5,700. Half to two thirds of the checks and markers are still planned in runs this short, since each of 24 paths has its own copies.

[Checking a node's idle backends together](../experiments/primary-account), so that one refresh does for all, gained nothing: 0.098 to 0.101 calls to the agent for an operation against 0.099 to 0.102, and 830 µs against 814.
We suppose that few are idle on any one node. It was not kept.

## What is left

Reads alone cost the primary's backends 171 µs against 790 directly, and writes alone 1,500 against 1,207, on the busy machine. With 15% writes that is 370 against 850, before the agent has done anything.

| | µs for an operation | Why it stays |
|---|---|---|
| The application's writes | 180 | |
| The proxy's statements beside them | 45 | [Each has its reason](own-statements.md) |
| Blocks that only read | 100 | A witness costs about 220, for three wake-ups of a cold process. Its prelude is at most a quarter of that. [No exact design does without it](block-reads.md#three-ways-to-keep-the-tables) |
| Functions in such blocks | 20 | Their locks depend on their branches |
| The agent, its SQL and the WAL senders | 110 on direct connections too | The rest is frontier requests, and the calls after an invalidation |

So half of direct's 800 to 870 is below this design's floor, unless the agent costs nearly nothing. The proxies take 640 to 890 µs for an operation.

## Only argued

| Option | Why not |
|---|---|
| No marker behind a block that has only read on the primary | 2 to 4 µs for an operation under load. A view that was changed unannounced could write, and its lost commit would need a lone read's rules |
| The proxy's statements by the fast-path call | No plan, but a flush for each function, and an error does not skip what follows |
| A few backends for writes, and the rest for witnesses | At capacity a request has no choice of backend |
| The agent polls before it reads the trail | It saves two small queries for a call, and brings twice as many full polls |

## Wrong guesses

- That planning times in `pg_stat_statements` were CPU. On a shared core they are mostly waiting, and only its counts were of use.
- That the discards came from migrations. As many came from Rails's `SET standard_conforming_strings = on`, and from JDBC's `extra_float_digits`.
