# Telling beforehand whether Holdfast fits

## The problem

`SHOW UNREPLAYABLE` needs a cluster and real traffic on it, so a team learnt what a failover would cost only after moving.
One adoption was refused only after the database had been stopped, for an unlogged table that the agent named as `base/16386/16440`.

## Where the traffic comes from

| Source | Result |
|---|---|
| `pg_stat_statements` | Tried in a prototype, and dropped. It has no transactions, and its `SAVEPOINT $1` and `current_setting($1)` were misjudged |
| A proxy that only listens | Not built. It would have to be put in the path of production, which is what a team is not yet ready for |
| The log, under `log_transaction_sample_rate` | Chosen. It has whole transactions, costs what the rate says, and takes only a reload |

The prototype read only `jsonlog`. That needs the logging collector, and so a restart on most installations. The `stderr` format is therefore read too, by a pattern made from `log_line_prefix`.

## Who judges

| Design | |
|---|---|
| A switch over the flags of `effects`, as in the prototype | A second copy of the rules, which would drift with each change to the relay |
| Playing the log through a relay with simulated backends | One copy, but the log has no replies, and most of what a relay does follows from those |
| Giving the deciding packages the facts that the relay would | Chosen: `effects.ProvenRead`, `sight.Made`, `commit.RiskOf`, `replay.Basis.Bar`, `tenure.DependencyOf`, `blockread.Block` and `cursors.MayRunTwice` |

One rule stood in the relay's top package, and moved to `sight.Made.Beyond` for this. Three facts that a proxy has from replies are guessed from the text:
whether a statement returns rows, what a session's default isolation has become, and which kind of pin it takes.

A proxy [rehearses](forecast.md) a block's replay from its rows, which a log lacks. So a block that may be shown a value that code has drawn counts as unknown.

A proxy also lists a write whose rows another session has changed meanwhile. A sample of one in a hundred sees a hundredth of those, so that share is given apart, as `CONTENDED`, which is its upper bound.
Likewise a sample may have a lock's taking and not its release, so pins are counted where they are taken and are not followed through the session.

## A role with no privilege

The catalog's queries read `pg_authid`, `pg_file_settings` and the preloaded libraries. The prototype changed them for the agent too, which lost what the configuration files tell.
Now a guest's copy of the text is rewritten, and the agent's is as it was. I expected `pg_authid` to be all; the stamps of a full pass read it again, so a guest takes none, having no later pass to compare them with.

## What the measurements showed

The first comparison with a proxy's counters sampled a quarter of four seconds, which for the small programs was 23 to 52 transactions. Two of fifteen were off by 11 and 16 points.
Such a sample has a standard error of 6 to 8 points, so it showed nothing either way, and the manual asks for a few thousand transactions.
In runs of ten seconds those two were within 5 points, but Django's admin was off by 12: 57.7% against 69.8%. It had been off by 9.9 before, so that was no noise.
Its server-side cursors were counted as pins, and each `FETCH` and `CLOSE` as a transaction on the primary. The proxy keeps such a cursor and answers those itself, and the assessment now does likewise: 68.1% against 69.8%.

Each file of 1 GB took 12 to 17 s on one core, in 74 MB. So nothing is parallel, and the standard library's JSON and CSV readers stay.
