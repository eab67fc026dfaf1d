# DDL that comes through no proxy

*[An event trigger](event-trigger.md) now announces most direct DDL. The check stays for the rest, and has lost its sums. The code calls a look a refresh, and a stir an invalidation.*

**Decision.** A backend cannot run a new definition without having heard of the change. So a check behind each request asks it whether it has heard of any, and if so the agent looks at the
statements' names before they are answered. A stale analysis then costs a wait or a second run.

## The problem

The agent [polls](catalog-invalidation.md#changes-through-no-proxy) for such changes, and took 50 to 110 ms. A script that ran DDL on the primary and then one statement through a proxy showed, each time,
a table's first trigger leaving `work_mem` for the next client, a default leaving its role, and a new policy showing every tenant's rows because the backend had not been given `app.tenant`.
No faster poll would do. Under load, statements queue behind the DDL's lock and run the instant it commits.

## Options

Only the last was built. The two figures are from earlier entries.

| Option | |
|---|---|
| Scrub after every write, and send every custom setting | 0.92 for the scrub, no stacks of writes, and 0.08 with 256 settings. The session would still lose what the new code set |
| The frontier vouches for the catalog | It comes after an autocommit write has committed. Each sample would need a query in every database, and each read on the primary a trip to the agent |
| The marker compares the row versions of what the statement names | No false alarms, but several index scans for each table of that name. With a schema for each of 1,000 tenants, that is thousands for one write |
| A prepared statement that depends on the tables, and shows when it was analysed again | One for each shape, and a change of `search_path` sets it off too |
| An event trigger | It installs objects in the application's database |
| **Ask the backend's own caches** | The agent's signal, read on the client's backend: a few function calls and no scan while nothing has changed |

## How it works

The check is true once after any relation or function has changed. The proxy then notes, for that backend, the number of the agent's next look. An analysis holds on that backend
once a look since then has vouched for its names, and until then the session waits. It keeps the backend meanwhile, which may hold what a new definition has left. The [second judgement](catalog-invalidation.md#before-the-commit) does the rest, as for an announced change.

| The agent's copy | A look | It vouches for |
|---|---|---|
| Has not stirred since the last pass | One poll, 0.2 to 1 ms | Every name |
| Has, and is of up to 6,000 objects, or about 2,000 tables | A poll and a full pass. [A quick one was wrong](bugs/direct-change-vouched-for-unread.md) | Every name |
| Is larger, or a new primary's, until the background pass | The stamps of the statement's names | Those, and the names of earlier looks if nothing has stirred between |

A new backend's first check is always true. So it is sent at the login, and on the primary its look runs while the backend is being confirmed.

| The request | Its check |
|---|---|
| In a block | Rides with its Sync |
| Reads in a stack | One for all. A read waits until those ahead have been judged, and runs again if one of them has left unjudged. If a slow read is in the way, a look stands for the check |
| A write, if the backend has the session's custom settings and knows no other name | Rides with the commit. Whatever the write left is read back afterwards |
| A write in a stack, or another that is short and alone in its request | Fails the write, which runs again alone. It is not used while the proxy knows of a stir that the backend has yet to report |
| Any other write | Is answered before the commit is sent, which costs a round trip |
| A result of over 64 KiB, if the settings differ | A look comes before its first rows go out |

`ANALYZE` sets the check off too, and a write that fails by it leaves a gap in its ids. So one that draws on a sequence takes the round trip, unless it is stacked or its user has 32 sessions or more.

Things that the first design got wrong:

- **A look by name seemed cheap enough.** It planned twenty queries, and every new backend needed one for each set of names. With no DDL at all, that made the primary's server a quarter to a third dearer under the
  drill's application traffic. On a fleet at 6,000 a second it fed itself: waits turned the backends over, each new one waited again, and 153 stood idle in transactions for 110 ms each. The table of looks above is the answer.
- **The look began when the transaction ended,** so no write could follow a commit that was waiting for the standbys. It now begins when the check is answered.
- **The news is used up by the first to ask.** The second write of a stack would have passed. A failing check therefore makes a custom setting, which no rollback undoes, and fails while that exists. The proxy then takes a new name.
- **A replica can hear of a commit before the primary shows it,** so the look waits until the primary [shows](visible-commits.md) as much, for 100 ms at most. This was argued, not seen.
- **A session that waits is overtaken.** A stacked write that waited for a look was told the `TimeZone` of the write behind it. Reported values are now taken at the session's own ReadyForQuery. The same could happen before, while a change was announced.
- **A finished read was run again** when a long one behind it was given up, and then waited for the only backend.
- **A long read that nobody waited for was never cancelled if it had a prelude,** whose replies come only with the read's. That fault was old, and more scrubs showed it.

`TestAStatementThatMeetsASchemaChange` makes each of its twelve changes directly too: just before the statement, and while it waits for the lock, in a block or not. `TestStacksMeetChangesThatComeThroughNoProxy`
changes a default and a view under 64 clients whose writes are stacked.

## What it costs

All of this was measured on a shared 32-core machine, at a load of 80 to 240, so **a cost of 10% would not show**. The builds also differ by other work.

[`experiments/direct-changes`](../experiments/direct-changes): 96 clients, one proxy, 24 backends, PostgreSQL 18 as 1+2. Each figure is the ratio to c9a1cd8, as the median (range) of three alternating
pairs of 3 s. CPU is the whole cluster's for a transaction. The last two workloads run beside 20 temporary tables a second, each of which sets off every backend's check, on the standbys too.

| Workload | 1cc3316, looks by name: speed | CPU | bbdffc3: speed | CPU |
|---|---|---|---|---|
| Prepared reads | 1.23 (1.02-1.25) | 0.96 (0.93-1.02) | 0.86 (0.78-1.48) | 0.97 (0.65-0.98) |
| Reads as simple queries | 0.93 (0.84-1.11) | 1.09 (1.05-1.10) | 0.98 (0.88-1.11) | 0.95 (0.83-0.98) |
| Reads by one client | 0.96 (0.67-0.98) | 1.08 (0.99-1.49) | 0.80 (0.70-0.95) | 0.99 (0.87-1.16) |
| Single writes | 0.98 (0.78-1.21) | 1.06 (0.97-1.16) | 0.66 (0.41-1.84) | 1.42 (0.43-2.02) |
| The same, with a custom setting that is not sent | 0.90 (0.70-1.00) | 1.07 (0.93-1.20) | 1.29 (0.52-4.76) | 0.86 (0.28-1.63) |
| Blocks of a write and a read | 1.14 (0.94-1.38) | 1.06 (0.81-1.18) | 0.93 (0.49-1.44) | 0.96 (0.89-1.44) |
| Reads, beside temporary tables | 0.44 (0.40-0.68) | 2.13 (1.44-2.41) | **0.62** (0.55-0.69) | 1.35 (1.22-1.39) |
| Writes, beside temporary tables | 0.46 (0.44-0.52) | 1.99 (1.79-2.12) | **0.72** (0.67-0.80) | 1.27 (1.18-1.37) |

The second set's writes were drowned by the machine's load. What does show is that one client's reads are slower, and that **a database which makes temporary tables all the time loses about a third**.
The backend's caches cannot tell a temporary table from another.

The drill's application traffic at 500 a second, in one run of each, took 0.82 cores of the primary's server without the check, 1.15 with looks by name, and 0.92 now. On the fleet, c4755e7 carried 8,000 a second
with a p99 of 140 ms, against 149 for 3599dc4.

After a failover the first look took 8 to 46 ms in three tries, since the agent's connection is cold, and the first transactions wait for it. `go run ./bench --only failover/crash` gave a longest wait of 216 ms (138-360) without
the check and 385 (149-400) at 620e18b, which still loaded names there. At a load of 290, bbdffc3 gave 849 (374-1,249) against 1,248 (954-1,406), which says only that the machine was busy.
A cost of some tens of milliseconds must be assumed.

## What it misses

- **Operator classes,** and a domain's default in a large catalog. [Renamed schemas](bugs/swapped-schema-hides-setting.md) and [casts, types and event triggers](bugs/schema-changes-that-escape.md) are noticed by sums.
- **Computed names, in a large catalog.** The look would have to cover the catalog, 100 ms or more at 20,000 tables, after each `ANALYZE`. Such statements run users' code, so their backend is scrubbed anyway.
- **A statement that fails** has its check skipped. The rollback undoes all but a session's advisory lock and its sequence values. If the settings differed, a look stands for the check, since the lack of one may be the cause.
- **A change that is made and undone** between the statement and the look.
- **A read on a replica that shows a change** while the primary, whose commit is stuck, does not.
- **A notice** goes out before the check.

## Other silent differences

| Case | Now |
|---|---|
| A computed `set_config` that is NULL, after a write, for a setting from the startup packet | 40001, after which that session and its like get backends that log in with their value. It is also raised when the value is not NULL, which cannot be known beforehand. `application_name` is left out, or each client would get a pool |
| `pg_settings.source` or `reset_val` in a view or function | 0A000. A backend that logged in with the session's values would not do: the proxy's own startup values would show as the client's |
| A skipped `set_config`, or computed names, on a backend that knew the name | Still `''` for NULL. Such a backend is in the same state whether the code skipped the call, set `''`, or set a value and rolled back, so only a backend that never had the name can tell. That is a new one for each connection that calls a login function. The value is now [read straight after the statement](bugs/skipped-setting-reads-empty.md), which settles it for a transaction that can start over. An error at the next strict read would hit each trigger that sets a flag and clears it |
| A Query after an Execute with no Sync, on 18 | Unchanged: it commits, as on 15, and its ReadyForQuery says so |
