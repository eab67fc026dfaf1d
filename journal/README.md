# Journal

One file for each design decision: the problem, the options with their numbers, what failed, and the
choice. Figures here are from the day of the decision; current ones are in
[`docs/performance.md`](../docs/performance.md). Designs that lost are in [`experiments/`](../experiments).

The tag `baseline` is commit `9be0241`, the first at which the cut tests, the replay tests and the
failover tests had all been seen to pass on PostgreSQL 15 and 18. Later versions are measured against it.

## Commit and replay

- [Which kind of failover transparency to build](replay-family.md)
- [The journal is the client's input, and a replay is a rewind](journal-is-the-input.md)
- [Replays must get their locks back first](replay-order.md)
- [Giving a verdict on a commit in doubt](commit-verdicts.md)
- [Who waits for the standbys: PostgreSQL, or the proxy?](commit-wait.md)
- [Agreeing on who waits for the standbys](commit-mode.md)
- [Sending a write behind a commit](following-a-commit.md)
- [Stacking writes](stacking-writes.md)
- [Stacking reads against head-of-line blocking](stacking.md)
- [What the runs at full size found](fleet.md)

## Promotion

- [Who decides on the primary, and what etcd is for](control-plane.md)
- [Two timers: a short lease and a longer patience](failure-detection.md)
- [A primary that is alive and commits nothing](stalled-primary.md)
- [Bounding what a failover must replay](replay-brake.md)
- [The lease is checked when a request is sent](lease-at-send.md)
- [Whose vote counts after a restart](restart-rules.md)
- [Getting back to speed after a promotion](warm-pools.md)
- [Where the wait of a failover goes](failover-wait.md)
- [Making stock PostgreSQL keep the rules](postgres-promotion.md)
- [Keeping the promises in front of Patroni](patroni.md)

## Sessions

- [Knowing what a statement does](effects.md)
- [Keeping every proxy's catalog current](catalog-invalidation.md)
- [Settings: read back from the server, and sent only on demand](session-settings.md)
- [`lastval` and `currval` without pinning](sequence-values.md)
- [Logging in without a password list](login.md)
- [Which defaults was a backend given?](role-defaults.md)
- [Upgrading a proxy under its clients](live-upgrade.md)

## Reads, pools and speed

- [Freshness: do readers wait, or writers?](readers-or-writers-wait.md)
- [Serving the frontier](frontier.md)
- [How a replica read is proven fresh and safe, and how backends are shared out](replica-reads.md)
- [Where a replica read's time goes, and asking the standbys](witnesses.md)
- [Refusals that came late, and reads that starved](late-refusals.md)
- [One connection budget for the fleet](budget.md)
- [A hot row, and overload](pile-ups.md)
- [How the proxy does its I/O](io-design.md)

## Testing

- [The checker](checker.md)
- [Testing against a direct connection](differential-testing.md)
- [Rare failures of the tests](rare-failures.md)
- [The built-in database](builtin-database.md)
