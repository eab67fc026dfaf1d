# Splitting the PostgreSQL engine by job

**Problem.** `agent/postgres` was one type. Any of its files could write any job's state, and the keeper of the archive also held notes on the agent's role and on adoption.

**Rule.** A job that has state of its own gets a package, and a `Keeper` that embeds `pgnode.Node`. What it needs of the engine beyond that is handed to its constructor. No such package imports the engine.

By `go run ./test/shape . agent/postgres`, without tests:

| | Before | After |
|---|---|---|
| Files, lines | 106, 14,181 | 66, 8,226 |
| Methods of `Server` | 452 | 290 |
| Fields that it holds by value | 167 | 68 |
| Of those, with many writers | 18 | 8 |

The fields count less than they seem to: the keepers are held by pointer, and the archive's still has 3 fields with many writers, among its own six files.

| Package | Lines | Gets from the engine |
|---|---|---|
| `pgconf` | 224 | Nothing |
| `pgnode` | 702 | Nothing |
| `wal` | 546 | Nothing |
| `subscription` | 1,039 | A login |
| `archiver` | 823 | Two hooks, for work that has always run in its rounds |
| `slots` | 1,421 | The sessions of the ops and of `Status`, whether the standby is closed, and a barrier |
| `entrance` | 467 | Nothing |
| `sharing` | 1,123 | A session, in one call |

**How.** A throwaway program moved declarations by their types, exported what the rest still used, and listed what the moved code still needed. Each package was cut once that list was empty.
Three things changed by hand. The epochs got a lock of their own in `Node`, which the engine takes inside its own as before. The notes on the role left the archive's state. `ArchiveLog` passes in what a last stop does first.

**A trap.** `ownLog` embeds both the engine and `wal.Log`. While both had a field `segmentSize`, a use could silently have changed its meaning, so the log's was renamed before the move.

**Left.** Rebuilds, the checks of a disk and adoption share the progress file and most of `wal.Log`'s users, and stay together. The tests that run servers stay too, since one kit drives the whole engine. `Status` still calls each job by name: they take different arguments, and a list would hide their order.
