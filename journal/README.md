# Journal

One file for each design decision: the problem, the options with their numbers, what failed, and the
choice. Figures here are from the day of the decision; current ones are in
[`docs/performance.md`](../docs/performance.md), and [the earlier ones](earlier-figures.md) are kept here. Designs that lost are in [`experiments/`](../experiments).

The tag `baseline` is commit `9be0241`, the first at which the cut tests, the replay tests and the
failover tests had all been seen to pass on PostgreSQL 15 and 18. Later versions are measured against it.

[`bugs/`](bugs) has a file for each bug: who found it, how it showed, its cause, its fix and its test. Those with `Status: open`, and what is left of those with `partly fixed`, are the
[known issues](../docs/known-issues.md), and [one file](bugs/not-bugs.md) has the reports that were no bug.

## Bugs

[`bugs`](bugs) has a file for each bug or kind of bug. The [known issues](../docs/known-issues.md) list the open ones,
and the corners that a fixed one's file names as left. [The gate](data-gate.md) lists every place that can destroy data.

## Commit and replay

- [Which kind of failover transparency to build](replay-family.md)
- [The journal is the client's input, and a replay is a rewind](journal-is-the-input.md)
- [The relay's shape, counted and read](relay-shape.md)
- [One phase for a commit, and one way to a client](commit-phases.md)
- [An error that cannot be missed](swallowed-errors.md)
- [Replays must get their locks back first](replay-order.md)
- [The same reply is not the same write](write-footing.md)
- [One owner for whether a transaction may be replayed](replay-basis.md)
- [Refusing a replay only for what it read or named](narrower-refusals.md)
- [A replay keeps the values that its client has seen](generated-values.md)
- [Advisory locks and listeners across a failover](advisory-locks.md)
- [Direct connections on a new primary](direct-connections.md)
- [Held cursors as values](held-cursors.md)
- [Forecasting what a failover would fail](forecast.md)
- [Measuring with real programs](real-applications.md)
- [Telling beforehand whether Holdfast fits](assessment.md)
- [One view of the fleet](one-view.md)
- [A new primary must not issue a value that a client has seen](sequence-seal.md)
- [Giving a verdict on a commit in doubt](commit-verdicts.md)
- [A client can cut short the wait for the standbys](cut-waits.md)
- [A gate on the server's log](log-gate.md)
- [Who waits for the standbys: PostgreSQL, or the proxy?](commit-wait.md)
- [Agreeing on who waits for the standbys](commit-mode.md)
- [Sending a write behind a commit](following-a-commit.md)
- [Stacking writes](stacking-writes.md)
- [Stacking reads against head-of-line blocking](stacking.md)
- [The proxy's thread](short-path.md)
- [Whole transactions beside PgBouncer](transactions-speed.md)
- [What the runs at full size found](fleet.md)
- [Traffic worth tuning on](application-traffic.md)
- [One door](one-door.md)
- [Statements that send rows elsewhere, and commits that skip the standbys](sending-and-skipping.md)
- [Listeners beside a trigger that notifies](stored-notifications.md)
- [Telling autovacuum's commits from a notifier's](autovacuum-and-claims.md)
- [`holdfast commits` fails in place of guessing](incomplete-commits.md)

## A failover at peak

- [The fleet at peak, on separate machines](fleet-at-peak.md)
- [A crash under 40,000 sessions](crash-at-peak.md)
- [A full thread](one-thread.md)
- [The agent goes ahead of its server's clients](agent-priority.md)
- [From the primary's death to the election](election-time.md)
- [From the promotion to the last waiting client](failover-path.md)
- [Few backends, a warm successor, and overload](few-backends.md)
- [Slow nodes, and links that flap](slow-failures.md)
- [Where the time goes](where-the-time-goes.md)

## Promotion

- [Who decides on the primary, and what etcd is for](control-plane.md)
- [Two timers: a short lease and a longer patience](failure-detection.md)
- [A primary that is alive and commits nothing](stalled-primary.md)
- [Bounding what a failover must replay](replay-brake.md)
- [The lease is checked when a request is sent](lease-at-send.md)
- [What a few clients wait for](few-clients.md)
- [A round of the voters behind every request](rounds.md)
- [Which cluster a proxy means](which-cluster.md)
- [Whose vote counts after a restart](restart-rules.md)
- [Less to warm](less-to-warm.md)
- [Getting back to speed after a promotion](warm-pools.md)
- [Where the wait of a failover goes](failover-wait.md)
- [A warm successor](successor.md)
- [From the primary's death to the first write](write-gap.md)
- [Making stock PostgreSQL keep the rules](postgres-promotion.md)
- [A promotion that no setting can stop, and rehearsing it](promotion-obstacles.md)
- [A rebuild that is interrupted](resumed-rebuilds.md)
- [A rewind of our own](rewind.md)
- [A crashed primary's files](crashed-primary.md)
- [Zones, priorities and nodes that do not vote](zones.md)
- [A second region](regions.md)
- [An archive with no hole](archive.md)
- [Subscriptions that outlive a failover](subscriptions.md)
- [Logical slots follow the primary](change-streams.md)
- [An image and a chart](kubernetes.md)
- [Settings that differ between servers, and standbys that are delayed](server-settings.md)
- [Keeping the promises in front of Patroni](patroni.md)
- [What a cluster inherits from the one that its database came from](founding-inherits-nothing.md)
- [Data directories that a tool has left unfinished](unfinished-directories.md)
- [Unlogged tables through planned work](unlogged-tables.md)
- [An archive that pg_receivewal fills](streamed-archive.md)
- [A founding claims its timelines](timeline-claims.md)
- [Defaults that needed a manual step](unsafe-defaults.md)
- [Under Patroni, whose WAL sender is it?](patroni-senders.md)
- [Three races under Patroni: ours, or Patroni's?](patroni-alone.md)

## Sessions

- [Knowing what a statement does](effects.md)
- [A parser of one version, and servers of others](other-versions.md)
- [Keeping every proxy's catalog current](catalog-invalidation.md)
- [DDL that comes through no proxy](direct-changes.md)
- [An event trigger announces direct DDL](event-trigger.md)
- [Settings: read back from the server, and sent only on demand](session-settings.md)
- [A setting that may or may not have been made is unknown](unknown-settings.md)
- [Keeping one session's state from another](clean-backends.md)
- [`lastval` and `currval` without pinning](sequence-values.md)
- [One PID for a session](session-pids.md)
- [What a session sees of itself, and PostgreSQL's regression suite](introspection.md)
- [Logging in without a password list](login.md)
- [Logins that leave the proxy no key](vouched-logins.md)
- [The Unix socket](unix-socket.md)
- [A major upgrade as one command](major-upgrade.md)
- [Who the client is, and how many there are](connection-limits.md)
- [A credential for proxies](proxy-credential.md)
- [Which defaults was a backend given?](role-defaults.md)
- [A backend's login is not its client's](backend-logins.md)
- [Upgrading a proxy under its clients](live-upgrade.md)
- [Outliving the proxy's process](keeper.md)
- [A record layer of our own](tls-records.md)
- [Draining a proxy's host, and accounting for a lost one](lost-proxy.md)
- [State that no analysis sees](hidden-state.md)
- [Backends that have a temporary schema](temporary-schemas.md)
- [The last wrong answers about a session's state](unseen-state.md)
- [C code that changes a setting](c-code-and-settings.md)
- [Wrong answers that still had a fix to try](last-wrong-answers.md)

## Reads, pools and speed

- [Freshness: do readers wait, or writers?](readers-or-writers-wait.md)
- [A replica shows a commit before the primary does](visible-commits.md)
- [Serving the frontier](frontier.md)
- [How a replica read is proven fresh and safe, and how backends are shared out](replica-reads.md)
- [Where a replica read's time goes, and asking the standbys](witnesses.md)
- [Refusals that came late, and reads that starved](late-refusals.md)
- [One scheduler in place of the pooling heuristics](scheduler.md)
- [One connection budget for the fleet](budget.md)
- [How fast backends are replaced](replacing-backends.md)
- [Measuring what a transaction costs each host](cost-benchmark.md)
- [Where the primary's CPU went](primary-cpu.md)
- [What the servers do beside the application's work](own-work.md)
- [An application with 40,000 sessions](many-sessions.md)
- [What the primary does for an ORM's request](tenants-plans.md)
- [Plans stay](plans-stay.md)
- [What the proxy adds to a transaction](own-statements.md)
- [Reads within a block on replicas](block-reads.md)
- [A hot row, and overload](pile-ups.md)
- [One client must not take a proxy down](memory-bound.md)
- [How the proxy does its I/O](io-design.md)
- [Changes to types, found by the backend's check](domains-in-the-check.md)
- [Waiters make way](lock-waiters.md)
- [A change of the schema is known by its schema](tenants-changes.md)
- [The agent follows the log for changes to the catalog](catalog-trail.md)
- [Many databases](many-databases.md)
- [An idle cluster](idle-cluster.md)
- [Pools' resets are answered in the proxy](pool-resets.md)
- [No scan of `pg_locks` for plain locks](counted-locks.md)
- [Every Parse goes to a server](known-parses.md)
- [Code cannot execute a prepared command](executed-commands.md)
- [A connection for each request](login-cost.md)
- [A mix that ORMs would send](orm-mix.md)

## The code

- [Heuristics and their constants, which the manual leaves out](heuristics.md)
- [The relay's state has owners](relay-owners.md)
- [Splitting the PostgreSQL engine by job](engine-packages.md)
- [Splitting `control`, and what is written once](written-once.md)

## Testing

- [The checker](checker.md)
- [Tests and promises that had been eased](loosened-tests.md)
- [Each limit at ten times its size](tenfold-limits.md)
- [Testing against a direct connection](differential-testing.md)
- [Random sessions on shared backends](generated-sessions.md)
- [Random transactions across a failover](generated-replays.md)
- [Simulating the relay from the clients' side](simulation.md)
- [How long the tests take](ci-time.md)
- [Rare failures of the tests](rare-failures.md)
- [Why whole runs of CI failed](ci-runs.md)
- [Checks by testers who wrote none of the code](independent-checks.md)
- [Leads that have no case yet](open-leads.md)
- [The race detector and the fuzzers in CI](races-and-fuzzing.md)
- [The built-in database](builtin-database.md)
