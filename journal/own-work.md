# What the servers do beside the application's work

**Decision.** Seven small changes, each for the largest line that was left in the account. None gives a different answer. **The aim of 110 µs of the primary's CPU for an operation was not shown.**

## The method

PostgreSQL 18 as 1+2, one proxy, 40 backends and the drill, all on four cores. The sources are each process's `schedstat`, `pg_stat_statements` with planning, and in other runs the servers' logs of each message's duration.
Other work kept the machine's load between 30 and 180, and four cores carried only 400 to 1,000 operations a second. **So trust the counts.** Times are two or three times those of a quiet machine, and the agents' fixed costs are spread over few operations.
All figures are for one operation, from single runs of 6 to 12 s after 12 to 20 s.

## The account, on `orm`

| The primary's backends, by its log | µs | |
|---|---|---|
| The clients' reads and writes | 930 | |
| The check of domains | 435 | Three runs in four were planned, and it had parameters and a subquery |
| Preludes | 200 | Over half were for a `SET search_path` |
| That `SET`, and reading it back | 115 | |
| Markers | 130 | Most were behind blocks that had only read |
| Other checks and facts | 115 | |

Beyond that, two backends a second were replaced, so most of the primary's were cold. And a function with a `record` had all of a backend's plans discarded about once a second.

## Each change

| Change | Why it is exact | Before | After |
|---|---|---|---|
| **A domain's row is compared only if the statement writes, runs code or may spell its name.** Otherwise the check has no parameter and no subquery. The other form hides its OIDs from the planner, which then keeps a plan | A read that reaches a domain by a column's OID goes by neither its name nor its default. Its constraints are still checked | Checks of domains: 48 µs on the primary, 102 on the standbys | 34 and 30. The primary had 0.2 more reads in that run |
| **The proxy answers `SET search_path`** | Any user may set it, and the server looks nothing up. Keywords, long names and `quote_all_identifiers` go to a server | 2.42 transactions on a server | 1.90, all of the difference on the primary |
| **Only a new session's first advisory lock asks for a fresh backend** | It was a preference, for migrations. An older session that changes a variable's type under a lock gets the 40001 that its second lock already could | 6 backends replaced for 1,000 operations | 2, which the chores cause, and none in the last run |
| **A `record` that one query fills no longer has the plans discarded** | Its fields are that query's, and the server plans both again for another path. Beside a temporary schema, or code that changes a setting, the old rule holds | 0.058 discards on the primary, 0.027 on the standbys | A test shows none for such a function |
| **No look for a reload ahead of code that has no query and folds nothing** | No setting is in such a plan | One `DO` block of 330 µs at each session's first run of each write with a trigger: 0.022 with 1,000 sessions on `app` | Under 0.015, the least that was listed, with 3,000 sessions |
| **A computed name with a custom prefix may be read on a replica** | It cannot be one of PostgreSQL's own | 0.013 reads on the primary, on `app` | None |
| **The successor plans up to eight samples in a transaction** | | Five statements for each sample, as dear as the sample | Five for each group |

An eighth acts only while the primary has a queue: **a replica then prepares plain writes.** It has the proof of freshness that a read has. Its description counts as of the changes that the replicas had, so a first run after any later one awaits its columns.
Without a queue the Parse and the run share a backend and a prelude anyway, and the replica would add two waits. A test shows the primary's checkout gone. The gain under load was not measured.

## Together

Both builds have the block reads that replicas answer, which left more reads to the primary in the second since it was less busy. `orm` at 500 a second, 2,000 sessions:

| | Without | With |
|---|---|---|
| The primary's backends, µs | 828 | 661 |
| The standbys' | 836 | 696 |
| The proxy's own queries on the primary: run, planned, µs | 2.91, 2.04, 111 | 2.20, 1.01, 72 |
| On the standbys | 6.20, 2.00, 160 | 5.98, 1.74, 86 |
| The clients' statements on all servers, µs | 412 | 408 |

On `app` at 700 a second the primary gained nothing that shows: its backends took 329 µs without and 366 with. The standbys ran 5.9 queries of the proxy's in place of 7.3.

With 300 sessions at 400 a second, all backends took 1,233 µs on direct connections, 1,920 before, and 1,587 after the first three changes. So they are not yet as cheap as direct ones.

## Only argued

| Option | Why not |
|---|---|
| Equal Parses that are waiting share one | With hundreds of texts, and tenants, zones and roles, two are seldom equal. A lone client makes two trips under any exact design, so `test/cost` keeps its two rows |
| Give the primary only the settings that are read | The 16 unread ones of `app` are about 3% of its backends' time. A write with a trigger needs all, and the next session must then clear them. Without that, a function that is replaced under a block would give it 40001 |
| Leave the marker's four settings out when they change nothing | Testing them costs as many calls as setting them, and a reload can change each |
| Tell which constants cannot name an object, so that a Parse keeps the shared copy | It needs each constant's type. A tenth of `app`'s statements have one |
| One copy of the proxy's statements, under a fixed search path | Two more statements each time, and deferred triggers would run under that path |
| Warm only the samples that are often used | The rest would be planned in the first second after a crash |

## What is left

- After any invalidation each backend still costs a call to the agent: 100 a second beside the chores of `orm`, whatever the rate.
- A migration has every backend scrubbed and its plans discarded, for all tenants. With a copy of the proxy's statements for each path, each planned six times, half of their runs on the primary are still planned.
- A migration cost the proxy about 0.15 s, and not the 0.45 that was reported. Most of it is no burst: once a name has changed in one tenant, each statement with that name works out its schemas again, which is 6% of the proxy's CPU.
- The primary's agent and its sessions take a quarter of a core when all clients connect directly.

## Wrong guesses

- That any proven read goes out whole. A Query is cut at a read by computed names, and on a replica another session's read was stacked between its pieces. The rest then ran under that session's search path.
  The drill found it, as 42P01 once in about 13,000 operations. Such a Query is again no read. With namesakes on both paths it would have given another tenant's rows.
- That the temporary tables replaced the backends. Three times as many went for advisory locks.
- That a bit of `effects.Traits` was free. Their constants are in five files, and the first choice was `DeclaresUnknown`'s. No test noticed.
