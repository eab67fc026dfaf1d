# State that no analysis sees

**Decision.** After hidden code, each kind of session state is proved unchanged, or the session is pinned or its read refused. No text is searched for commands any more.

## The problem

Free text, and code behind an object that no catalog has, could run `setseed`, `LOAD` or `UNLISTEN`, or make a custom setting. The first three were found only where a constant spelt them.
That search was widened twice and narrowed twice, and still missed all text from a table. To pin whatever is unknown would pin every write to a table with the trigger of `temporal_tables`, and 300 pins stop a fleet.

## The seed

| Option | Result |
|---|---|
| Seed ahead, draw once behind, and pin unless the value is among the first 1,000 | This was the plan, and it is wrong twice. The draw takes the value that the seeded session is owed next, so it gets a wrong answer all the same. And a statement that calls `random()` 1,001 times is pinned |
| The same, and refuse the statement | It breaks the constants that worked |
| Compare on the server | It needs no copy of the generator, but destroys the session's seed |
| **Draw three times, work out the state, and give it back** | Chosen: `internal/seed` |

Three outputs hide 12 bits each, and 2^24 trials find those. The state is then stepped back to one that `setseed` can leave, which gives the seed and the number of draws since. The backend gets both again before the client's next message.

| The text | The proxy's time |
|---|---|
| Draws nothing | 0.12 µs |
| Draws a million values | 2.7 ms |
| Draws more, up to 2^32, which are followed by leaps | 42 ms |
| Sets the seed | 32 ms, once for the session |
| Sets it and draws over a million | 71 ms, and the session ends |

A server with another generator is not recognised, and its session is pinned.

**A wrong guess.** A random seed for each transaction looked harmless. But a seed has 53 bits where the generator has 128, so two of 10^8 transactions would draw alike, and make the same tokens. Each backend's seeds now count up from a random start.
To seed a backend only once was argued, and lost: other sessions' draws would have to be followed, at 42 ms of the event loop for each large `ORDER BY random()`.

## `LOAD`

A prefix in `pg_settings` that the backend lacked before pins the session, unless it is that of one of the database's own modules, which any backend loads when it must. The list from before is kept for the backend until the catalog changes.
A library of unknown name is loaded ahead of it, since its prefix could be any. A library with no settings leaves no trace that an ordinary role can read.

## `UNLISTEN`

To refuse or pin a listener that runs such text would have been a new error for each that writes through a routing trigger. So the backend listens too, within the transaction, and what is left after the commit is the session's.
Its notifications on those channels are dropped, as the hub brings them. No merging is needed, which an earlier note had assumed. Each mirroring is an event of the transaction, or a rollback to a savepoint would look like `UNLISTEN *`.

## Custom settings

No SQL lists them. A reader that is stored later, or that computes its name, now gets 55000, also after stable C code.

| So that migrations go on | Result |
|---|---|
| Pin a session that also runs DDL | This was the plan. It proves nothing if the DDL comes after the text, since the backend has been left by then. The other way round it pins for life each session that has made a table, and each writer whose trigger makes partitions. Argued only |
| **Ask the backend** | Chosen. It never forgets a name, so NULL there is a proof. A session prefers the backend that has run all of its hidden code, and one round trip settles a name for good |

The same question spares another session the empty value that a scrub leaves. Under load a session soon uses a second backend, and then has only the refusal.
A transaction with both hidden code and a computed read would be refused at its second run, so that one pins. To pin all of a database's sessions after one such refusal was argued, and lost: one `psql` could take every backend.

## Maintenance

`ANALYZE`, `VACUUM`, `CLUSTER` and `REINDEX` follow a slot of their own, with the expressions of indexes and statistics. The slot for checks would have pinned `VACUUM` for a constraint that it never runs.

## Cost

An insert whose trigger splices a column, median of 1,000 on three shared cores, in three pairs of runs: 5.5, 6.5 and 5.6 ms before, and 8.6, 7.4 and 6.4 ms after. It is one more reading of `pg_settings`, and no more round trips.
With `%L` in its place there is no free text, and it takes 1.0 to 1.7 ms either way. Behind an uncommitted or temporary object the questions come only at the transaction's end.

## Left

[Rules were built and measured](unseen-state.md#tried-and-not-kept) for the first, for `LOAD` and for C code.

- A setting that only free text or C code reads. Nothing shows that read.
