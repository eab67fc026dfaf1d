# Earlier figures

These runs are of many earlier commits. [Performance](../docs/performance.md) has those of today's code.

Cells are the median and range of three alternating runs, unless they say otherwise. Every answer is checked. All
machines are AMD EPYC VMs on shared hosts, whose speed drifts by up to a factor of two within an hour: compare within a table, not between tables.
Unless a section says otherwise, the peer is PgBouncer 1.25.2 (13a344f2), with the same backend budget and quorum commit. It reads from the primary, the only
way in which it can show every acknowledged commit.

The figures are of commit 3599dc4, unless a section names another build.

## Against an earlier build

The builds took turns on an idle 32-core machine, with PostgreSQL 18 as 1+2 and its files in memory. The proxy has one core, which limits the `oltp` rows and the point reads. [Real programs](#real-programs) has the share of transactions that are rescued.

    go run ./bench --only '^cost/' --sides '^Holdfast$' --pg-bin DIR --host-cores 2 --rows 100000 --for 2500ms --warmup 1500ms

| | A second, commit 3ad5761b | Commit b9a77af0 | The primary's CPU for each in µs, 3ad5761b | b9a77af0 |
|---|---|---|---|---|
| TPC-B | 2,226 (2,217-2,268) | 2,557 (2,136-2,686) | 808 (791-836) | 720 (711-897) |
| An ORM's block with an id and a trigger | 2,646 (2,449-2,718) | 2,846 (2,569-3,124) | 720 (718-762) | 666 (629-754) |
| A single `UPDATE` | 9,920 (9,790-10,408) | 9,520 (9,327-10,458) | 178 (168-182) | 174 (155-176) |
| `oltp_read_write` | 874 (842-911) | 647 (624-672) | 2,187 (2,076-2,224) | 1,398 (1,381-1,580) |
| `oltp_read_only` | 926 (837-1,136) | 844 (844-901) | 1,644 (1,551-1,722) | 487 (428-511) |
| Point reads, prepared | 25,235 (24,387-26,084) | 29,521 (28,941-29,971) | 16.3 (13.2-17.6) | 12.7 (12.1-12.8) |
| The `app` mix | 4,354 (4,224-4,908) | 4,065 (3,248-4,319) | 401 (376-445) | 420 (395-485) |

[Reads within blocks](../docs/replica-reads.md#reads-within-transaction-blocks) spare the primary, and cost a quarter of the rate of `oltp_read_write` through one proxy.

## A crash under 40,000 sessions

The drill's plain mix at 20,000 a second, with 12 proxies, 1+6 and 400 backends on that machine. Each row is one run, and the host withheld more from the released build, so the difference is overstated.
With `--apart`, servers, proxies and clients have cores of their own. A freeze stops the primary's server and agent, and `failure_timeout` is 1 s. All errors were 40001; the mix has repeatable-read transactions.

    experiments/fleet/one-machine.py bin/holdfast DIR --mix mixed --between 6 [--apart] [--between 9 --faults 'freeze freeze freeze']

| Faults | Commit | Withheld | p99 while calm, ms | Each fault's longest wait, ms | Errors | Rescued |
|---|---|---|---|---|---|---|
| Crashes | ea48181 | 13% | 387 | 1,704, 2,864, 1,908, 1,561, 1,757 | 90 | 2,519 of 2,522 |
| | ec23977a | 4% | 61 | 652, 686, 1,004, 824, 1,399 | 77 | 620 of 626 |
| Crashes, apart | ea48181 | 7% | 22 | 683, 859, 708, 587, 534 | 48 | 709 of 709 |
| | ec23977a | 0% | 14 | 415, 422, 411, 362, 494 | 31 | 161 of 161 |
| Freezes | ea48181 | 2% | 67 | 2,974, 3,606, 2,196 | 45 | 165 of 166 |
| | ec23977a | 0% | 24 | 2,321, 1,938, 2,031 | 39 | 55 of 55 |

On commit 7153e353 the same fleet carried the `app` mix at 5,000 a second, and [was overloaded at 8,000](crash-at-peak.md#where-it-stands).

## Against direct connections

PostgreSQL 18 as 1+2 with two cores a node and its files in memory, one pooler core, 32 backends and 64 clients of an ordinary role.
Each build has its own cluster, and three benchmarks shared a 32-core machine. The `oltp` rows have sysbench's shapes. The later build is commit 0b32fd8 with edaa438 and 18aba8e.

    go run ./bench --only '^cost/' --sides 'Direct|Holdfast' --before OLD_BINARY --pg-bin DIR --host-cores 2 --rows 100000 --for 1500ms --warmup 700ms

| Transactions a second | Direct | Commit 72a1acf | Commit 0b32fd8 |
|---|---|---|---|
| TPC-B | 2,236 (2,225-2,616) | 2,080 (1,924-2,162) | 2,303 (2,031-2,527) |
| An ORM's block with an id and a trigger | 3,104 (2,926-3,662) | 786 (730-842) | 2,359 (1,856-2,436) |
| Row security by a setting | 4,084 (3,402-4,433) | 2,690 (2,471-3,398) | 2,986 (2,740-3,354) |
| A function that writes | 8,709 (8,432-9,095) | 2,365 (2,330-2,401) | 7,994 (6,957-8,353) |
| A job queue | 1,337 (1,316-1,380) | 1,252 (1,251-1,271) | 1,252 (1,132-1,343) |
| `oltp_read_write` | 749 (728-896) |  | 703 (693-746) |
| `oltp_read_only` | 958 (933-1,024) |  | 946 (885-963) |
| Point reads, prepared | 29,478 (28,590-37,293) | 34,348 (32,539-37,434) | 28,109 (28,091-28,597) |
| The same, simple | 14,736 (14,243-16,171) | 27,190 (26,304-31,564) | 22,221 (21,441-24,240) |
| The `app` mix, 192 sessions, 3 s after 6 s | 3,881 (3,576-3,898) | 1,931 | 4,146 (3,235-4,990) |
| Four transactions of a migration, one client | 23.8 (22.7-24.1) | 7.1 (7.0-7.1) | 9.6 (8.4-9.7) |

| The primary's CPU for each, with its agent, in µs | Direct | Commit 72a1acf | Commit 0b32fd8 | Over direct |
|---|---|---|---|---|
| TPC-B | 793 (717-851) | 887 (831-963) | 804 (685-884) | 1.01 |
| An ORM's block with an id and a trigger | 596 (538-649) | 2,396 (2,223-2,524) | 817 (769-1,027) | 1.37 |
| Row security by a setting | 469 (433-572) | 662 (520-719) | 628 (530-666) | 1.34 |
| A function that writes | 216 (207-220) | 782 (775-820) | 225 (217-259) | 1.04 |
| A job queue | 1,433 (1,351-1,440) | 1,432 (1,387-1,433) | 1,478 (1,375-1,625) | 1.03 |
| `oltp_read_write` | 2,665 (2,286-2,678) |  | 2,783 (2,569-2,844) | 1.04 |
| `oltp_read_only` | 2,113 (1,942-2,185) |  | 1,900 (1,795-1,913) | 0.90 |
| Point reads, prepared | 66 (52-66) | 17 (17-18) | 14 (13-14) | 0.21 |
| The same, simple | 133 (119-139) | 24 (20-26) | 17 (14-18) | 0.13 |
| The `app` mix, 192 sessions, 3 s after 6 s | 550 (508-744) | 939 | 416 (356-531) | 0.76 |
| Four transactions of a migration, one client | 62,162 (57,568-64,000) | 130,000 (129,091-132,727) | 101,333 (100,667-117,692) | 1.63 |

Two of 72a1acf's three runs of the `app` mix failed. [The journal](primary-cpu.md) itemises the primary's CPU.
The pooler's core limits the point reads, where this build is 18% slower than 72a1acf. The [keeper's](../docs/keeper.md) checkpoints are 5.5% of that core.
With four nodes or more, each commit [also takes a round trip to the agent](bugs/standby-counts-twice.md).

The peer was last measured in this way beside commit d2ad233, with `--pgbouncer PATH`:

| Transactions a second | PgBouncer 1.24.1 | Commit d2ad233 |
|---|---|---|
| TPC-B | 3,630 (3,217-3,832) | 2,861 (2,636-3,191) |
| An ORM's block with an id and a trigger | 4,327 (3,964-4,907) | 3,355 (3,280-3,583) |
| Row security by a setting | 6,038 (5,326-6,103) | 4,456 (4,142-4,563) |
| A function that writes | 12,421 (11,728-14,163) | 8,627 (8,405-9,065) |
| A job queue | 2,015 (1,836-2,100) | 1,708 (1,666-1,879) |
| `oltp_read_write` | 957 (861-1,127) | 950 (926-1,060) |
| `oltp_read_only` | 1,449 (1,392-1,573) | 1,327 (1,240-1,422) |
| Point reads, prepared | 27,638 (27,401-28,744) | 27,884 (27,210-28,465) |
| The same, simple | 22,784 (22,630-24,012) | 23,732 (22,440-25,476) |
| The same, prepared, through a function | 25,141 (22,789-32,956) | 29,154 (28,993-29,333) |

| A crash under 1,000 writes a second, by `experiments/safety-costs/crash.sh` | Commit 72a1acf | Commit b12ae56 |
|---|---|---|
| Longest wait, ms | 120 (113-149) | 204 (108-216) |
| Until the crashed node streams again, ms | 1,132 (1,086-1,194) | 2,378 (2,343-2,661) |

## An ORM's traffic

The drill's [`orm` mix](../docs/drill.md#orms-and-their-pools), on commit b1656055 with PostgreSQL 18 as 1+2. All processes shared four cores of an overloaded machine, and each figure is of one run, so only large ratios mean much.
Capacity is the highest open-loop rate with no error and a p99 within 100 ms. `--without` leaves frameworks or habits out.

    go run ./bench --only orm/ --before OLD_BINARY --pg-bin DIR --rows 200000 --clients 32 --runs 1 --for 6s --warmup 1s

| Web requests a second | Closed loop | Capacity | The primary's CPU for each at capacity, µs | The standbys' | The proxy's |
|---|---|---|---|---|---|
| Direct | 2,224 | 884 | 1,038 | 192 | |
| Commit b1656055 | 807 | 366 | 2,242 | 1,287 | 919 |
| Commit ea48181 | 188 | None found | | | |

## Real programs

    scripts/applications                      # crashes; about 7 minutes
    scripts/applications --mode switchover
    scripts/applications --mode rate          # no fault, against direct connections
    scripts/applications --programs redmine --holdfast PATH --out DIR

Redmine 5.0, Gitea 1.25, Miniflux 2.3, Django 3.2's admin, MediaWiki 1.39, River 0.51, pg-boss 10.4 and PostGraphile 4.14 run unmodified. Seven libraries each run a small shop of ours.
Each has an ordinary role and 8 users, who share rows and pause about 1 s between requests. All use one cluster: PostgreSQL 18 as 1+2, with two proxies.
Here everything shared 4 cores of a busy machine, with the programs at a lower priority. Commit 803147a1 ran once, with `--faults 30 --want 1000`.
MediaWiki's figures are for a crash of the server on the proxies' host. Its [advisory locks](../docs/session-state.md#advisory-locks) are lost by default if the primary's host falls silent.

| Program | Rescued | Apart | Forecast | Failed requests | Longest wait, s |
|---|---|---|---|---|---|
| Redmine | 101 of 101 | 0 | 100.0% | 0 of 382 | 1.7 |
| Gitea | 88 of 88 | 1 | 100.0% | 0 of 275 | 3.6 |
| Miniflux | 103 of 103 | 0 | 100.0% | 0 of 654 | 1.8 |
| Django's admin | 126 of 126 | 0 | 100.0% | 0 of 880 | 1.9 |
| MediaWiki | 135 of 135 | 2 | 81.7% | 2 of 164 | 1.7 |
| River | 162 of 162 | 0 | 100.0% | 0 of 1,068 | 1.7 |
| pg-boss | 217 of 217 | 0 | 100.0% | 0 of 1,062 | 1.7 |
| PostGraphile | 151 of 151 | 0 | 100.0% | 0 of 861 | 1.7 |
| Rails | 139 of 139 | 1 | 100.0% | 1 of 941 | 1.6 |
| Django | 164 of 164 | 0 | 100.0% | 0 of 1,019 | 1.9 |
| SQLAlchemy | 150 of 150 | 1 | 100.0% | 2 of 959 | 2.0 |
| Sequelize | 153 of 153 | 1 | 90.4% | 1 of 976 | 2.0 |
| GORM | 147 of 147 | 2 | 100.0% | 2 of 1,053 | 2.0 |
| PDO | 134 of 134 | 0 | 100.0% | 0 of 990 | 1.8 |
| JDBC | 165 of 165 | 0 | 100.0% | 0 of 1,064 | 2.0 |

MediaWiki's forecast counted its lock statements, which it no longer does. Sequelize's lists `findOrCreate`, which is [seldom replayed](../docs/replays.md#writes-that-a-replay-cannot-vouch-for) and which the recorder does not count as a write.
No session ended. None of 28,293 checks found a write that was lost or doubled, or an id, UUID or time other than its client saw.

With 32 cores and `--faults 6`, two builds took turns, three runs each, on thirteen of the programs. The host kept the cores waiting in the first and third runs of each.

| | Commit e453cbd | Commit 92502c0 |
|---|---|---|
| Rescued | 327 of 333, 295 of 295, 287 of 288 | 311 of 316, 345 of 346, 314 of 321 |
| Longest wait, s | 5.0, 1.4, 3.7 | 2.4, 1.7, 2.8 |

[Those that were not rescued](real-applications.md#after-the-fixes-for-correctness) got 40001. No audited write was wrong.

Of ten switchovers on 791f721, eight took 2.4 to 8.3 s and two were refused. None of 8,444 requests failed, no session ended, and the longest wait was 4.6 s.

| Column | How it is measured |
|---|---|
| Rescued | Of the read-committed blocks that had been told of a changed row when the primary died, those that got no error. A recorder in front of the proxies counts them. So that a crash hits more, it stops blocks at a random statement for up to 1.5 s before (`--gather=false` turns that off). Few are therefore hit within their commit |
| Apart | Those that failed after another client had changed a row that they had read. They are not in the columns to the left. At each crash all programs' messages wait while those reads run again on a standby |
| Forecast | 100% less what `SHOW UNREPLAYABLE` listed while the program ran alone, as a share of its writing blocks. The list includes blocks that only read |
| Longest wait | For one answer from a proxy, counted from the crash at the earliest |

## The assessment

`scripts/applications --mode assess --users 4 --think 200ms --window 10s` runs each program directly on the primary, with a quarter of its transactions logged, and then through a proxy.
It compares [`holdfast assess`](../docs/assess.md) with that proxy's counters. These are single runs on three shared cores, with PostgreSQL 18; the four marked * had 20 s.

| Program | Transactions sampled | On replicas: assessed | Counted | Not replayed: assessed | Counted |
|---|---|---|---|---|---|
| Redmine | 1,577 | 96.5% | 95.9% | 0 | 0 |
| Gitea | 783 | 93.1% | 94.1% | 0 | 0 |
| Miniflux | 567 | 61.6% | 61.2% | 0 | 0 |
| Django's admin * | 1,499 | 68.1% | 69.8% | 0 | 0 |
| MediaWiki | 513 | 34.1% | 27.0% | 0 | 0 |
| River | 622 | 0 | 0.1% | 0.3% | 0.3% |
| pg-boss | 432 | 0 | 0 | 0 | 0 |
| PostGraphile * | 706 | 18.1% | 19.6% | 0 | 0 |
| Rails * | 784 | 34.2% | 35.1% | 0 | 0 |
| Django * | 712 | 22.1% | 21.1% | 0 | 0 |
| SQLAlchemy | 207 | 0 | 0 | 0 | 0 |
| Sequelize | 218 | 15.6% | 21.4% | 6.4% | 4.2% |
| GORM | 484 | 32.6% | 34.6% | 0 | 0 |
| PDO | 470 | 16.4% | 18.5% | 0 | 0 |
| JDBC | 429 | 20.5% | 18.7% | 0 | 0 |

The share that pins a backend and the reads within blocks are not compared.
A log of 1 GB, made of repeats of six seconds of pgbench, took 12 s as `csvlog` and 17 s as `stderr` or `jsonlog`, on one core and in 74 MB.

## Against the targets

| Target | Measured | |
|---|---|---|
| 95% of each real program's interrupted writes rescued | With the defaults, on commit 9538a46 through 61 crashes: all 3,308 of twelve programs. On 7a389b3 all of MediaWiki's 100, but not if the host falls silent | Partly |
| `SHOW UNREPLAYABLE` within ten points of that share | For all, in a crash of the server | Met |
| A write costs the primary at most 1.2x what it costs directly | [1.0x for TPC-B, a function and a queue; 1.3x for row security, and 1.4x for an ORM's block](#against-direct-connections) | Partly |
| The `app` mix as 1+2: 2x direct connections | 1.1x (0.9-1.3) | Missed |
| Point reads a proxy core: 2x PgBouncer | 1.0x to 1.2x, with 64 clients | Missed |
| PgBouncer's rate: 1x on TPC-B, 1.4x on `oltp_read_write`, 2x on `oltp_read_only` | 0.8x, 1.0x and 0.9x | Missed |
| One client, primary only: added latency within 1.2x | 1.15x | Met |
| The mix within a p99 limit: 2x | 2.2x on 400 backends, 1.7x on 48 | Partly |
| Writes alone: at least 1x, aiming at 2x | 2.6x on 400 backends and 6.8x on 48, within the limit | Met |
| 60,000 a second, p99 20 ms, 90% of reads on replicas | About 56,000, with 100% on replicas; p99 49 ms at 20,000. Direct clients get 24,000 | Missed |
| 60,000 writes a second | 46,000 to 60,000, with a p99 of seconds. Direct clients get 17,000 | Missed |
| A replica 2 s behind: no stale read, p99 within 1.5x | None, and no rise | Met |
| Longest wait: 0.5 s for a crash, 1.5 s for a silent host | Met on one machine. [Across machines](#when-the-primary-fails) at about 70% of capacity, 0.6 to 5 s and 1.7 to 2.1 s; up to 13 s under writes alone or without huge pages | Missed at scale |
| p99 normal within 3 s | After those crashes, 0.8 to over 13 s | Partly |
| The wait at 40,000 sessions within 1.5x of that at 4,000 | No longer | Met |
| 256 settings at 80% of the speed of none | 80% to 102% | Met |
| An idle session within 2 KiB | 1.5 KiB, but 9 KiB with TLS | Partly |
| 400,000 sessions, 400,000 a second | The sessions are carried. The mix stops at about 47,000 a second, and reads alone at 370,000 | Missed |

## A fleet on separate machines

PostgreSQL 18, 1+6 with `ANY 3` (8 cores each, 8 GB of shared buffers in huge pages), 12 poolers (2 cores) and 8 load
generators (4 cores), 5 GB of data, no TLS. Checkpoints fall where they may. The busiest pooler has three times the sessions of the idlest, and
each PgBouncer has a part of the budget in proportion. The mix is 15% writes, half of them transactions.

    holdfast drill init --dsn PRIMARY --trucks 9000000 --row-bytes 500
    holdfast drill load --dsn POOLER... --shard I/8 --start-at - --json I.json --uneven --drivers pgx-prepared \
        --settings 0 --mix mixed --sessions 5000 --rate 2500 --warmup 5s --duration 5s
    holdfast drill merge *.json

The network is a tunnel with one thread on each machine. Round trips take 1 to 3 ms when idle, and 5 to 8 ms at a loaded primary.
On the primary, that thread is saturated by the mix through PgBouncer, and direct clients stop at about the same rate. A faster
network would help both more than it would help Holdfast.

| 40,000 sessions on 400 backends, open loop | | A second | p50, ms | p99, ms | Reads on replicas |
|---|---|---|---|---|---|
| The mix at 20,000 | PgBouncer | 19,868 (19,624-20,506) | 63 (18-207) | 1,004 (292-1,689) | |
| | Holdfast | 20,048 (20,009-20,062) | 16 (15-20) | 49 (46-60) | 100% |
| | Direct, 400 sessions | 20,027 (19,999-20,032) | 17 (11-19) | 240 (156-246) | |
| The mix at 60,000 | PgBouncer | 20,290 (18,819-26,580) | 13,806 (10,646-15,055) | 19,524 (16,777-20,388) | |
| | Holdfast | 56,488 (52,799-57,909) | 441 (396-791) | 3,451 (3,377-4,476) | 100% |
| | Direct, 400 sessions | 23,846 (22,131-24,599) | 11,360 (11,117-13,220) | 15,385 (14,108-16,418) | |
| Writes at 60,000 | PgBouncer | 15,803 (14,626-17,865) | 17,145 (16,777-17,520) | 21,291 (21,291-21,757) | |
| | Holdfast | 58,037 (45,716-60,302) | 413 (56-1,726) | 4,104 (2,143-5,805) | |
| | Direct, 400 sessions | 16,623 (16,612-17,105) | 16,418 (16,418-17,145) | 18,296 (18,296-19,106) | |

With 4,000 sessions, four steps of bisection found the highest rate with a p99 within 100 ms, to about 9%. At 48 backends
the connections are the limit.

| Load | Backends | | PgBouncer | Holdfast | Ratio |
|---|---|---|---|---|---|
| The mix | 400 | Within the limit | 13,100 (under 13,100 to 14,300) | 28,500 (26,200-31,100) | 2.2 |
| | | Closed loop | 23,218 (18,932-29,069) | 61,382 (56,251-72,200) | 2.6 |
| | 48 | Within the limit | 6,500 (under 6,500 to 7,100) | 11,300 (10,400-12,300) | 1.7 |
| | | Closed loop | 10,135 (10,104-10,588) | 18,767 (18,416-20,050) | 1.9 |
| Writes | 400 | Within the limit | 11,000 (10,100-13,100) | 28,500 (22,000-37,000) | 2.6 |
| | | Closed loop | 16,958 (15,233-17,403) | 59,153 (58,750-62,968) | 3.5 |
| | 48 | Within the limit | 5,000 (3,500-5,500) | 33,900 (20,200-33,900) | 6.8 |
| | | Closed loop | 7,088 (5,312-7,638) | 69,867 (56,587-70,440) | 9.9 |

Neither table had a violation, and Holdfast gave no error. The writes run in the `async` [commit mode](../docs/commit-mode.md), and are limited by the primary's CPU.
Below its limit PgBouncer has the lower median: 6 to 10 ms against 13 to 26 on the mix, since its reads wait for no replica, and 10 to 24 ms against 27 to 39 on writes. A tighter
limit than 100 ms therefore favours it.

| One replica 2 s behind | p99 without the lag, ms | With it |
|---|---|---|
| 30,000 writes a second | 131 (85-185) | 110 (89-120) |
| 8,000 a second, half of them reads, none stale | 75 (66-97) | 73 (60-87) |

### When the primary fails

A build between 3599dc4 and this one, which gave a frozen host 0.5 s and not 1 s, with 40,000 sessions on 400 backends. Cells are the median and range over the faults, which came 12 to 22 s apart while the dead rejoined; the gap is the longest of all. [The journal](application-traffic.md#the-same-fleet-with-a-successor-and-quick-rewinds) lists every run.
The [`app` mix](../docs/drill.md#an-applications-traffic) has 4.9 GB. The fleet carries 8,000 to 11,000 of it a second within a p99 of 200 ms, about as much as on 3599dc4. The other loads have 400,000 rows, on which it carries 29,000 of the mix.

| Fault | Load | Faults | Longest wait | Longest gap in writes | p99 normal after |
|---|---|---|---|---|---|
| Server killed | `app` at 7,000 | 10 | 1.3 s (0.57-5.0) | 0.66 s | 3.6 s (0.8 to over 13) |
| | The same on 3599dc4 | 3 | 7.3 s (1.5-12.7) | 0.52 s | 15 s (2.8 to over 20) |
| | Without huge pages | 5 | 3.1 s (1.5-11.1) | 0.67 s | 10 s (3.6 to over 14) |
| | `app` at 9,000 | 3 | 2.5 s (1.3-4.9) | 0.59 s | Not normal before |
| | The mix at 20,000 | 2 | 0.7 and 1.0 s | 0.34 s | 2.3 and 3.0 s |
| | Writes at 7,000 | 2 | 6.4 and 13.3 s | 0.36 s | Over 10 s |
| Server and agent frozen | `app` at 7,000 | 3 | 1.9 s (1.7-2.1) | 0.97 s | 5.0 s (3.9-5.3) |

No session was dropped and no violation found. The only errors were 40001, except for 53300: 360 on 3599dc4, and 1,489 under writes alone. The old primary rejoined 2 to 6 s after it was killed or woke.
The rest of the wait is the backlog, on a new primary with little CPU to spare. It includes time behind the session's earlier operations.

Writes alone at 20,000 overload this fleet, which completed 11,500 a second and refused many with 53300. When its primary was killed in that state, 1,768 statements took over 10 s, which **breaks P7's limit**.

### Partitions and power loss

Commits a8ddce1 and 9b6e827, as 1+2 and 1+4, went through 93 epochs and 44 rewinds under partitions, pauses and power losses that drop what was not synced.
[An independent client](checker.md#on-separate-machines-after-the-faster-promotion) found no violation in 398,000 acknowledged transactions, and every node ended with the same data.

### 400,000 sessions

36 proxies (2 cores), 1,200 backends, a primary of 8 cores with 14 standbys of 4, and a million rows. Each row is one run.

| Offered | A second | p50 | p99 | Errors |
|---|---|---|---|---|
| The mix at 20,000 | 19,962 | 40 ms | 146 ms | None |
| The mix at 50,000 | 47,290 | 134 ms | 3.9 s | 11,101 of 53300 |
| The mix at 400,000 | 197,185, mostly reads | 6.9 s | 15 s | 260,136 of 53300 |
| Reads alone at 200,000 | 200,792 | 20 ms | 299 ms | None |
| Reads alone at 400,000 | 368,058 | 610 ms | 5.7 s | None |
| The mix at 20,000, the primary killed | 16,956 | 610 ms | 5.7 s, longest 10.2 s | 85 of 40001, 14,237 of 53300, 2 of 57P03 |

The primary gives out first, and its 4-core successor cannot carry the 20,000. A proxy needs up to 150 MB. No session was dropped, and P1 to P6 held.
One statement of the run at 50,000 took 10.56 s, which **breaks P7's limit of 10 s**.

## Beside Patroni, HAProxy and PgBouncer

Patroni 4.1.4 has its shortest supported timers (`ttl` 20, `loop_wait` 1, `retry_timeout` 3, `primary_start_timeout` 0) and one
synchronous standby. HAProxy 2.6 checks every 100 ms, and PgBouncer stands in front of it. Each run has both stacks in turn on
8 cores of one machine: PostgreSQL 18 as 1+2, 32 backends, 1,000 sessions, the mix at 4,000 a second. Neither lost or doubled a write.

    go run ./bench --only failover --rows 100000 --pgbouncer PATH --patroni PATH --pg-bin DIR

| Fault | | Longest wait | Longest gap in writes | Errors | Dropped sessions |
|---|---|---|---|---|---|
| Server killed | Patroni | 4.68 s (4.04-5.05) | 4.48 s (3.63-4.60) | 44 (36-956) | 44 (36-956) |
| | Holdfast | 0.13 s (0.13-0.15) | 0.11 s (0.09-0.12) | 0 (0-3) | 0 |
| Host frozen | Patroni | 24.2 s (23.7-24.9) | 23.9 s (23.4-24.4) | 86 (70-87) | 54 (44-55) |
| | Holdfast | 1.31 s (1.30-1.33) | 1.07 s (1.05-1.08) | 4 (3-5) | 0 |

## One pooler core

Commit 737529d beside PgBouncer 1.24.1, on an otherwise idle 32-core machine. PostgreSQL 18 as 1+2 with four cores each, 48 backends, 128 clients, no TLS.
pgbench is at scale 50, and sysbench has 40 tables of 20,000 rows. Each run is 2 s, after 2 s of warming up. The tools check no answers.

    SECONDS_EACH=2 DIRECT=1 experiments/transactions/run.sh PG_BIN PGBOUNCER bin/holdfast

| Transactions a second | PgBouncer | Holdfast | Ratio | The primary's µs for each: PgBouncer, Holdfast |
|---|---|---|---|---|
| Point reads, prepared | 20,472 (19,369-22,756) | 42,969 (41,825-43,784) | 2.1 | 115, 11 |
| The same, extended | 23,270 (22,430-26,532) | 37,780 (34,817-38,593) | 1.6 | 141, 13 |
| The same, simple | 28,135 (25,191-28,258) | 39,777 (37,700-43,506) | 1.4 | 116, 13 |
| TPC-B, prepared | 2,345 (2,166-2,380) | 2,563 (2,515-3,020) | 1.1 | 966, 976 |
| The same, simple | 2,433 (2,279-2,888) | 2,599 (2,459-2,783) | 1.1 | 1,097, 1,174 |
| `oltp_read_write`, prepared | 911 (714-930) | 1,063 (1,005-1,154) | 1.2 | 2,997, 3,236 |
| The same as text | 1,118 (1,095-1,198) | 1,016 (900-1,091) | **0.9** | 2,911, 3,479 |
| `oltp_read_only`, prepared | 1,322 (1,102-1,339) | 1,413 (1,276-1,477) | 1.1 | 1,974, 2,057 |
| The same as text | 1,497 (1,363-1,589) | 1,164 (1,106-1,487) | **0.8** | 2,043, 2,509 |
| The same, prepared, with no `BEGIN` | 1,336 (1,215-1,402) | 2,002 (1,913-2,152) | 1.5 | 1,827, 205 |

The pooler's core is the limit, or nearly so, in every row. Writing blocks cannot share packets or use replicas, which is where Holdfast gains: [the journal](transactions-speed.md) has the roofline.

| One client, commit 7354fa9, a second | Direct | Holdfast |
|---|---|---|
| Pipelines of 100 reads, each with a Sync | 126 (118-126) | 97 (96-103) |
| The statements of Sequelize's `findOrCreate` | 415 (398-432) | 132 (123-136) |

An `INSERT ... RETURNING id` in a block [is much slower](clean-backends.md#what-it-costs) if its sequence is [not reserved](../docs/architecture.md#sequence-values), as when the role may not read it. Grant it `USAGE` on the sequence.

### Other work, on commit 3599dc4

One 8-core VM holds PostgreSQL 18 as 1+2, the clients, and a pooler pinned to one core. 32 backends, a million rows, Zipf keys,
3 s a run. `--list` names the comparisons, `--only` picks some, and `--fleet` runs 12 poolers on one machine.

    go run ./bench --pgbouncer PATH --pg-bin DIR --for 3s --warmup 1500ms

| Operations a second | PgBouncer | Holdfast | Ratio | Ratio by pooler CPU |
|---|---|---|---|---|
| Prepared point reads over TLS, 1,000 clients | 17,922 (17,105-18,029) | 39,490 (39,335-45,649) | 2.2 | 2.2 |
| Point reads with a text and shape that never repeat | 32,517 (20,162-34,034) | 41,205 (32,121-51,810) | 1.3 | 1.3 |
| Those by 200 clients | 35,579 (34,610-40,746) | 47,264 (45,794-60,917) | 1.3 | 1.5 |
| Single UPDATEs, 1,000 clients | 7,972 (6,964-8,061) | 34,110 (29,272-35,020) | 4.3 | 2.9 |
| Logins with SCRAM | 6,159 (5,436-6,350) | 5,062 (4,652-5,119) | **0.8** | **0.8** |
| The same by 256 clients that spend no time on hashing | 7,651 (7,624-7,765) | 7,712 (7,700-8,105) | 1.0 | 1.0 |
| Logins over TLS, X25519 | 1,946 (1,634-2,041) | 2,505 (2,141-2,711) | 1.3 | 1.3 |
| The same, offering X25519MLKEM768, which only Holdfast takes | 1,739 (1,599-1,746) | 1,902 (1,884-1,921) | 1.1 | 1.1 |
| X25519 with an RSA 2048 key | 1,207 (1,166-1,262) | 697 (658-761) | **0.6** | **0.6** |
| Results of 100 rows | 16,884 (15,866-19,641) | 25,743 (24,082-27,389) | 1.5 | 1.7 |
| Results of 250,000 rows | 10.6 (10.6-11.0) | 18.3 (15.6-18.3) | 1.7 | 2.5 |
| COPY in of 100 rows | 3,477 (3,222-4,166) | 3,797 (3,543-3,946) | 1.1 | **0.8** |
| COPY in of 100,000 rows | 12.0 (9.3-12.6) | 12.0 (11.6-12.3) | 1.0 | 1.2 |
| COPY out of 250,000 rows | 16.0 (13.6-17.6) | 18.6 (17.6-19.9) | 1.2 | 1.8 |
| Pipelines of 10 reads | 7,289 (6,998-7,643) | 20,391 (18,656-20,899) | 2.8 | 3.4 |
| Pipelines of 1,000 reads | 127 (126-146) | 401 (383-409) | 3.2 | 3.7 |

The agents' CPU is not counted. Holdfast looks each role up at login, while PgBouncer has a file of passwords. The certificate is P-256 unless
a row says otherwise. On extended point reads, 63% of a proxy's time is in system calls.

| One client, prepared point reads | p50, µs | p99, µs |
|---|---|---|
| Direct | 108 (102-119) | 282 (242-363) |
| PgBouncer | 212 (189-239) | 466 (326-479) |
| Holdfast, `replica_reads = false` | 228 (184-263) | 469 (358-542) |
| Holdfast | 206 (199-247) | 403 (399-499) |

Each of these loads takes turns of 150 ms with the same load from sessions that have no settings, or one tenant:

| 1,000 sessions | Whose settings all differ | A second | Against the control, % |
|---|---|---|---|
| Prepared reads | 256 custom | 50,267 (42,944-52,794) | 102 (100-104) |
| | 256 custom, one read by each statement | 45,466 (40,310-51,788) | 90 (89-95) |
| | 255 custom and `application_name` | 50,275 (36,332-52,413) | 94 (91-94) |
| | 252 custom and 4 regional | 43,902 (37,080-55,300) | 90 (87-94) |
| | 248 custom and 8 of PostgreSQL's | 40,963 (40,868-46,001) | 91 (90-92) |
| Extended reads | The same | 36,823 (36,058-40,748) | 87 (87-89) |
| Simple reads | The same | 37,462 (36,948-40,072) | 80 (79-84) |
| Prepared UPDATEs | The same | 25,292 (23,571-27,304) | 90 (89-94) |
| Simple UPDATEs | The same | 20,260 (20,227-21,601) | 91 (81-91) |
| Transactions | The same | 4,321 (4,196-4,525) | 95 (91-97) |
| Prepared reads | 20 schemas, each with a role | 44,579 (34,703-47,045) | 98 (95-98) |
| | 1,000 schemas | 34,128 (28,712-36,308) | 86 (82-88) |

Where the servers are short of CPU, simple reads fall to 78% (76-83) and 1,000 schemas to 68% (65-83).
A proxy takes 7,436 (5,381-8,004) strings of 256 custom SETs a second, and 2,260 (1,684-2,549) when 8 are PostgreSQL's own.

## A proxy's crash

These are of builds between commits 378e84c and cd451b4, with PostgreSQL 18. The clients, proxies and servers shared three cores of an overloaded machine. Half of the sessions were on TLS, except for the memory.

| | Target | Result |
|---|---|---|
| 544 kills of workers and keepers, and 64 failovers, under pgx in four modes and lib/pq | No session or promise breaks | None of 155 sessions, and no violation in 761,844 operations. 1,622 got 40001 and 81 got 08007. With builds on the same cores, the longest wait was 15 s behind the schedule |
| Longest wait at a kill, with 3,334 sessions and 2,000 reads a second | 0.5 s | 0.37 s (0.23-0.63) in 40 kills. **Three were over** |
| The same at the keeper's death, and in an upgrade, once each | | 28 ms and 36 ms |
| Commit 72a1acf upgraded under 600 writing transactions a second, once | Nobody is dropped | None of 64 clients, and no error. The longest wait was 70 ms |
| Resident memory of both processes, for each idle session | 1 KiB more than with none kept | **1.2 KiB more** at 5,000 sessions and **1.4 KiB** at 15,000, in one run each |

```sh
holdfast drill --engine postgres --faults keeper,-freeze-worker --rounds 32 --calm 300ms --mix busy --varied \
    --hazards reread --think 3ms --sessions 150 --backends 50 --rate 800
experiments/keeper/measure.sh bin/holdfast bin/holdfast 19000 3334 $(yes kill | head -20) keeper upgrade -- -S -R 1000
experiments/keeper/measure.sh OLD_RELEASE bin/holdfast 19000 64 wait upgrade -- -N -R 300
experiments/keeper/cost.sh WITHOUT bin/holdfast 19000 0 15000   # experiments/keeper/README.md says how to build WITHOUT
```

## Memory

| A pooler's resident memory | PgBouncer | Holdfast |
|---|---|---|
| An idle session with one prepared statement | 1.77 KiB | 1.48 KiB (1.46-1.69) |
| The same with 256 settings | | 12.9 KiB (12.8-13.2) |
| An idle TLS session | 15.9 KiB | 9.0 KiB (9.0-9.2) |
| The same with 256 settings | | 29.0 KiB (26.3-29.3) |
| Peak, 1,000 clients reading | 25 MB | 51 MB |
