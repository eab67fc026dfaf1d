# Measuring with real programs

**Decision.** `scripts/applications` runs fifteen programs behind a recorder on the wire, and counts without asking the proxy. [The manual](earlier-figures.md#real-programs) has the method and the figures.

## The problem

We wrote the drill's traffic, so it has the habits that we thought of. A first trial of six web applications saved 45 of 179 transactions that had written. Nobody else could repeat it, and its users seldom shared rows.

## Options

| Question | Option | Result |
|---|---|---|
| How to interrupt 100 transactions of each | Crash at random | In the first trial a crash hit one to five transactions of a web application, reads included |
| | **Stop blocks at a random statement just before** | About 30 crashes. Blocks stay open longer, so more of them conflict, and few are hit within their commit |
| Had another client changed what it read? | Any commit to the same table | Only argued. It would excuse nearly every failure |
| | Run its reads again in a snapshot on a standby | Failed: the election ended those sessions |
| | **Run them again there, while all messages wait** | 5 were set apart beside 1,752 that count. A read of a table that the block had written is not checked, and the standby can lag. Two that were rescued also differed, by just their own updates |
| How to run any build | Write its configuration with this tree's code | Failed: 72a1acf refused a newer key |
| | **Its own `up`, `status` and `switchover`** | Works for both builds |

The audit's first finding, 29 wrong ids in River, was ours. River logs to standard output, which shifted the answers by a line.

## What each change gained

Single runs on 5 starved cores. Other changes came between them too.

| Commit | New since the row above | Rescued | What was left |
|---|---|---|---|
| 72a1acf | | 635 of 2,096; 11 to 69% of a program's | Generated values, writes that rest on other rows, advisory locks |
| f92e23e | Only commits to the tables that were read count | 10 to 77% | Most of those transactions had seen an id too |
| 52fcb1f | [Generated values are kept](generated-values.md) | 19 to 86% | A quarter of all were late. Advisory locks |
| a1ccd3f | Locks are taken again, and work waits while replays catch up | 100%, but Gitea 91% and River 92% | Both read a busy table by key |
| c07cf6d | Only rows that a condition accepts count, and replays do not wait for the catalog | 97 to 100%, but River 61% | See below |
| 68e2745 | A replay that differs is still behind | 1,748 of 1,752 | 4 of PDO's, with `locks_lost` |

## Late replays

With three programs the replays took 70 to 185 ms. With thirteen they reached [the limit of 1 s](replay-order.md) in 32 of 34 crashes. We first blamed the load, made users pause 1 s in place of 0.3 s,
and lowered the programs' priority. That halved the share that was late, until kept values let more replays run to their end.

A proxy now says when fewer of its replays are behind, and the second counts from then, up to 5 s. One that is stuck still costs 1 s. That alone left none of about 1,100 late, and other writes waited 1.3 to 2.3 s.
With replays not waiting for the catalog as well, they waited 0.7 to 1.9 s.

That second change took a replay to have caught up once its replies had the right length. But an upsert's id is kept only on a second attempt, which a replay that has its locks back may not make.
River lost 59 of 152. The replies are now compared first. Only this benchmark has shown that fault; no test in CI forces it.

## Switchovers

None failed a request. But 72a1acf refused 1 of 10 after 30 s, and f739046 refused 4, with waits of over 4 s. `SHOW CLIENTS` had MediaWiki's sessions idle in a transaction while others of its sessions were held:
a request uses a second connection for its cache. 791f721 allows for that, and still refused 2 on starved cores. There, slow blocks always overlap, so only the one long attempt could succeed. It is now repeated once whatever outlasted it has ended.

## With no fault

On 7ce6ea7, with programs, servers and proxies on the same 5 cores, medians of five runs of 1.5 s gave these shares of the direct rate: PDO 18%, River 22%, Sequelize 37%, Rails 40%, Django's admin 56% and Miniflux 109%.

## After the fixes for correctness

e453cbd and 92502c0 took turns on a 32-core machine, three runs each, with all thirteen programs and `--faults 6`. The host kept the cores waiting in four of the runs.

| Commit | Rescued | Not rescued | Longest wait, s | Cores kept waiting, s |
|---|---|---|---|---|
| e453cbd | 327 of 333 | River 5 and MediaWiki 1, `locks_lost` | 5.0 | 2,139 |
| 92502c0 | 311 of 316 | Miniflux 5, `locks_lost` | 2.4 | 424 |
| e453cbd | 295 of 295 | | 1.4 | 3 |
| 92502c0 | 345 of 346 | Gitea 1, `rows_changed` | 1.7 | 5 |
| e453cbd | 287 of 288 | Gitea 1, `rows_changed` | 3.7 | 787 |
| 92502c0 | 314 of 321 | Miniflux 7, `locks_lost` | 2.8 | 768 |

Miniflux's losses looked like a fault of the fixes. With only Miniflux and River on four idle cores, and 12 crashes a run, both builds rescued all: 238 and 242.
So they were probably late replays, but why Miniflux's were the late ones is not known. A run of 92502c0 takes 10 to 25 s longer. In the short runs about half of that is in installing the programs.
That is why three earlier runs of aae0f60 passed a limit of 170 s, which e453cbd kept by 3 to 16 s. In two of those three of e453cbd, MediaWiki met its own race and got 23505.

Three more runs each, of e453cbd and 533398d, had the cores kept waiting for at most 16 s. The totals of rescued transactions were not kept.

| | e453cbd | 533398d |
|---|---|---|
| Transactions that had written and were not rescued | 0, 0, 0 | 6, 0, 2, all Miniflux's with `locks_lost` |
| Miniflux's requests | 400, 355, 387 | 171, 190, 119 |
| Longest wait, s | 1.5, 1.7, 1.5 | 2.5, 1.8, 2.2 |

No audited write was wrong. Miniflux's tables have enum columns, so [each of its statements waits for the agent](bugs/enum-column-slows-every-statement.md). That probably makes its replays late too, which was not shown.

The thirteen clients of `TestClientsWorkAcrossAFailover` ran four times on one cluster, with no fault, twice for each build. One Python client fails from its second round on, with either build.

| Commit | Pinned at the gate | Backends opened | Replaced |
|---|---|---|---|
| e453cbd | 0 | 111 and 113 | 13 and 9 |
| 2803f6e | 0 | 110 and 116 | 13 and 13 |

Each round opens about 28 with either build, so that is no measure of a warm pool.

## Earlier comparisons with e453cbd

With 32 idle cores and `--faults 10`, two builds took turns, three runs each, on all thirteen programs:

| | Commit e453cbd | Commit c28db30 |
|---|---|---|
| Rescued | 555 of 555, 560 of 561, 541 of 542 | 557 of 558, 531 of 532, 542 of 542 |
| Longest wait, s | 1.5, 1.6, 1.3 | 1.4, 1.8, 1.4 |

All four that were not rescued were Gitea's, and got 40001. No audited write was wrong.

In the same way, with `--faults 6`, 3, 0 and 1 transactions got 40001 on e453cbd, and 4, 1 and 0 on be8a3b6. Each replay's results had differed. The longest waits were 1.5, 1.4 and 1.7 s against 2.5, 1.7 and 1.7 s.

## A job queue and an API server

With pg-boss and PostGraphile added, 12 crashes rescued every writer of the other programs, 82 of pg-boss's 108 and 20 of PostGraphile's 56. PostGraphile's ids and times are [within a row's text](generated-values.md).
pg-boss enqueues by `INSERT ... SELECT` from a row of given values, joined to its queue. That met three bars at once: `now()` in a subquery of `FROM` counted as choosing rows, `DO NOTHING` of a query as skipping several, and the subquery's UUID was not kept.
With those lifted, 30 crashes rescued all 217 and all 151.

The drill's `orm` mix, at 300 requests a second through 20 crashes, got five 40001s: four `replies_differ` and one `rows_changed`. Its trigger stores `clock_timestamp()`, which some updates return, so those cannot be rescued. The errors were not traced to their statements.

## The first table

72a1acf ran through 35 crashes, and 68e2745 through 29.

| Program | Rescued, 72a1acf | Rescued, 68e2745 | Apart | Forecast | Failed requests | Longest wait, s |
|---|---|---|---|---|---|---|
| Redmine | 48 of 100 | 100 of 100 | 0 | 95.2% | 0 of 416 | 3.9 |
| Gitea | 29 of 126 | 112 of 112 | 0 | 96.4% | 0 of 364 | 4.1 |
| Miniflux | 82 of 119 | 104 of 104 | 0 | 97.2% | 0 of 720 | 2.3 |
| Django's admin | 21 of 129 | 109 of 109 | 0 | 0.0% | 2 of 1,019 | 3.7 |
| MediaWiki | 28 of 200 | 125 of 125 | 3 | 97.9% | 1 of 281 | 4.0 |
| River | 27 of 221 | 166 of 166 | 0 | 100.0% | 0 of 1,101 | 3.9 |
| Rails | 60 of 159 | 148 of 148 | 0 | 97.1% | 0 of 991 | 2.9 |
| Django | 62 of 180 | 151 of 151 | 0 | 100.0% | 0 of 1,042 | 3.8 |
| SQLAlchemy | 87 of 170 | 140 of 140 | 1 | 100.0% | 2 of 1,023 | 3.3 |
| Sequelize | 71 of 178 | 139 of 139 | 0 | 93.3% | 0 of 1,031 | 4.1 |
| GORM | 68 of 177 | 164 of 164 | 1 | 100.0% | 1 of 1,074 | 2.7 |
| PDO | 32 of 149 | 133 of 137 | 0 | 100.0% | 4 of 1,067 | 3.7 |
| JDBC | 20 of 188 | 157 of 157 | 0 | 100.0% | 0 of 1,114 | 3.4 |

PDO's four failures had the [cause](../docs/monitoring.md#causes) `locks_lost`. Of transactions that had not written, two of Django's admin ended their sessions by holding a cursor, and one of SQLAlchemy's got `replies_differ`.
None of 26,458 checks found a write that was lost or doubled, or an id, UUID or time other than its client saw.

On 7a389b3, with the defaults and `--programs mediawiki,django_admin` on 3 cores, 34 crashes rescued 100 of MediaWiki's 100 and 146 of Django's admin's 146. Both forecasts were 100%.
None of 1,689 requests failed, no session ended, and the longest wait was 0.5 s.

## Sequelize's `findOrCreate`

The recorder did not count its insert, which is within a function, as a write. So Sequelize showed 153 of 153 rescued beside a forecast of 90.4%, and the forecast was the right one.
With it counted, 126 of 135 were rescued in 30 crashes, and the forecast was the same 93.3%. All nine failures were of `findOrCreate`, which [is not kept](generated-values.md#what-it-does-not-cover).

## After a day's bug fixes

18bf6ada and 4fb146e6, 61 commits later, took turns on a 32-core machine with nothing else on it, three runs each. The host kept the cores waiting for at most 7 s a run.
Each run had two clusters at once, started after `scripts/applications --help` had installed and built everything:

```sh
export HOLDFAST_PG18=/opt/holdfast/pg18 HOLDFAST_GITEA=/opt/holdfast/gitea
taskset -c 24-31 bin/applications --mode rate --window 1s --programs rails,django,sqlalchemy,jdbc,gorm --port 28000 &
taskset -c 0-23 bin/applications --mode crash --faults 6 --port 27000
```

Over the three runs, 18bf6ada rescued 1,039 of 1,043 transactions that had written, and 4fb146e6 rescued 1,059 of 1,065. No program's share rescued, nor its median share of the direct rate, fell by five points.
A program has only 8 to 37 such transactions in a run, so a small loss would not show.

| Rescued, in each run | 18bf6ada | 4fb146e6 |
|---|---|---|
| Redmine | 20, 25, 16 (all) | 22, 28, 23 (all) |
| Gitea | 17, 14, 18 (all) | **21 of 22**, 18 of 18, 13 of 13 |
| Miniflux | 18, 18, 22 (all) | 22, 24, 21 (all) |
| Django's admin | 23, 21, 21 (all) | 18, 21, 21 (all) |
| MediaWiki | 10, 11, 12 (all) | 8, 10, 10 (all) |
| River | 19, 21, 15 (all) | 20, 20, 20 (all) |
| pg-boss | 24, 28, 21 (all) | 29, 25, 29 (all) |
| PostGraphile | 16, 28, 32 (all) | 33, 22, 27 (all) |
| Rails | 24, 30, 21 (all) | 26, 24, 33 (all) |
| Django | 31, 36, 22 (all) | 31, 21, 32 (all) |
| SQLAlchemy | 20, 23, 23 (all) | 24, 22, 20 (all) |
| Sequelize | **29 of 31**, 27 of 27, **31 of 33** | **30 of 32**, **35 of 37**, **31 of 32** |
| GORM | 31, 30, 26 (all) | 29, 24, 28 (all) |
| PDO | 22, 28, 25 (all) | 23, 17, 22 (all) |
| JDBC | 28, 29, 33 (all) | 25, 29, 28 (all) |
| All fifteen | 332 of 334, 369 of 369, 338 of 340 | 361 of 364, 340 of 342, 358 of 359 |

| In each run | 18bf6ada | 4fb146e6 |
|---|---|---|
| Apart: had read a changed row | 0, 0, 0 | Gitea 1, Django 1, 0 |
| Failed requests | 2, 0, 2 | 3, 3, 1 |
| Sessions ended | 0, 0, 0 | 0, 0, 0 |
| Longest wait, ms | 214, 254, 281 | 252, 229, 284 |
| Writes audited; none was wrong | 14,414; 15,277; 15,401 | 14,911; 15,042; 14,609 |
| MediaWiki's 23505 on `objectcache_pkey`, which failed no request | 2, 0, 3 | 1, 0, 0 |
| Gitea's requests | 350, 355, 340 | 326, 324, 328 |
| Length of the run, s | 117, 118, 119 | 118, 120, 126 |

All ten that were not rescued got 40001 with `rows_changed`, and the two set apart got it with `replies_differ`. Sequelize's share was 95.6% and then 95.0%, though the second pair of runs alone has it fall from 100% to 94.6%.
Its failures are probably of `findOrCreate`, as above, but none was traced to its statements. Gitea made 6% fewer requests with 4fb146e6, and why is not known.

With no fault, each figure is the median of five windows of 1 s: requests a second through the proxy, of those on direct connections. No request failed.

| Program | Commit | Run 1 | Run 2 | Run 3 |
|---|---|---|---|---|
| Rails | 18bf6ada | 605 of 1,107, 54.7% | 623 of 1,126, 55.4% | 682 of 1,136, 60.0% |
| | 4fb146e6 | 670 of 1,209, 55.4% | 711 of 1,284, 55.3% | 643 of 1,152, 55.8% |
| Django | 18bf6ada | 991 of 1,715, 57.8% | 983 of 1,617, 60.8% | 952 of 1,636, 58.2% |
| | 4fb146e6 | 1,090 of 1,975, 55.2% | 1,042 of 1,839, 56.7% | 759 of 1,378, 55.1% |
| SQLAlchemy | 18bf6ada | 920 of 1,659, 55.4% | 811 of 1,501, 54.0% | 835 of 1,403, 59.5% |
| | 4fb146e6 | 779 of 1,472, 52.9% | 889 of 1,484, 59.9% | 789 of 1,432, 55.1% |
| JDBC | 18bf6ada | 1,647 of 3,738, 44.1% | 1,542 of 3,665, 42.1% | 1,580 of 3,542, 44.6% |
| | 4fb146e6 | 1,592 of 3,579, 44.5% | 1,584 of 3,501, 45.3% | 1,336 of 3,128, 42.7% |
| GORM | 18bf6ada | 1,174 of 2,990, 39.3% | 1,078 of 2,795, 38.5% | 1,149 of 2,747, 41.8% |
| | 4fb146e6 | 1,090 of 2,776, 39.3% | 1,122 of 2,878, 39.0% | 1,009 of 2,478, 40.7% |

Django's median share fell by 3 points, and was lower in every run. SQLAlchemy's and GORM's median rates through the proxy fell by 5.5% and 5.1%, while Rails's and Django's rose by 7.5% and 6.0%.
Direct rates moved by more than that from run to run, so these runs cannot tell such changes from noise.
