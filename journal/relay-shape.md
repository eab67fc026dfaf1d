# The relay's shape, counted and read

The relay was one object, in which commit safety and tuning shared their state. It now has [a commit's phases, an outbox, a journal and a delta](commit-phases.md) and [a scheduler](scheduler.md)
as types of other packages, and `control` is [split by side](written-once.md). This entry says what that did and did not achieve.

## The counts

Fields include those of embedded structs. In brackets, they also include those of every struct that is held by value, so that moving a field into a named type gains nothing.
c9a1cd8 is where the work began. The last column also has that day's safety fixes and speed work, which are about 1,400 of its lines.

| | 3599dc4 | c9a1cd8 | After |
|---|---|---|---|
| `work`: fields | 141 (195) | 189 (251) | 172 (270) |
| `work`: booleans | 64 (84) | 78 (100) | 61 (90) |
| `Session`: methods, in so many files | 263, 48 | 393, 77 | 415, 77 |
| `Relay`: fields; methods | 74; 125 | 95; 175 | 78; 133 |
| `Backend`: fields; methods | 43; 55 | 48; 61 | 51; 67 |
| `proxy.Proxy`: fields; methods | 33; 22 | 34; 29 | 34; 29 |
| `ending`: fields, and of those booleans | 28, 17 | 30, 18 | 15, 6 |
| Mechanisms that hold replies for the quorum | 2 | 2 | 1 |
| Files that touch held output | 11 | 15 | None outside the outbox |
| Files that test `Verifying()`; `recovered`; `due` | 11; 13; 6 | 16; 15; 9 | 16; 14; 9 |
| Rules of pooling | 31 heuristics | | 9 rules, and 4 left in the relay |
| Lines of `relay` | 10,053 | 14,654 | 14,168 |
| With `pool`, `replay`, `outbox`, `session` and `route` | 11,163 | 15,910 | 17,445 |

**We wanted fewer lines, and did not get them.** The commits that only restructure or delete add 116 lines of Go, tests aside:

| | Lines |
|---|---|
| The commit's phases, the outbox, the journal and the delta | +540 |
| Splitting `control`, and the verdict's rules as a type | +206 |
| The scheduler | -6 |
| Writing things once, and dead code | -111 |
| Removing the [witnesses](witnesses.md#why-they-were-removed) | -396 |
| Removing what served release 0.1.0 | -117 |

Giving state a type costs lines, and only dropping a feature saved many. Replay's state and the deadlines are spread as widely as before. The wait for a [sealed sequence](sequence-seal.md) is still a wait of its own, ahead of the outbox.

### After `Fit`, `Basis` and `schemawatch`

These were counted by reflection, with embedded structs. The same commits added the keeper's checkpoints, the rounds and unknown settings.

| | 72a1acf | 0574b94 |
|---|---|---|
| `work`: fields, and of those booleans | 229, 93 | 227, 95 |
| `Session`: fields; methods | 38; 513 | 40; 584 |
| `Relay`: fields | 82 | 86 |
| `Backend`: fields | 53 | 64 |
| Calls of `rerun` and `rerunAlone` | 26 | 23 |
| Files and lines of `relay` | 117; 17,189 | 133; 19,370 |

The three questions now have owners, but `work` is no smaller, and `wake` is still re-entrant. Splitting the checks from their actions also brought a bug: a check that had noted its own answer was not asked again after a wait, so a block stayed on a backend that it should have left. The random programs caught it.

## Read by somebody new

A reader who had written none of it followed two paths, without the journal.

| | Files | Packages | Verdict |
|---|---|---|---|
| A COMMIT to its acknowledgement, and through a lost backend | 28 | `relay`, with 5 files of `replay`, `outbox` and `route` | It can be followed, with effort. The heading of `commit.go` and the phases were what made it possible |
| A request from its queue to its backend | 24 | `pool` (10) and `relay` (14) | The decisions are in one package. Carrying them out, and a backend's coming free, are in the other |

Where it got lost, and what we did:

| | |
|---|---|
| Nothing pointed to the heading of `commit.go`, and the manual still described the old pool | The package's comment says where to start, and the manual is rewritten |
| Nobody seemed to call `settle`, and the ReadyForQuery comes from a second visit to the same Sync | Both are in the heading |
| The diagram of phases lacked the path of every ordinary replay | It lists the paths |
| `committed` also ran for a rollback; `proof.go` was only about freshness; `giveUp` was a panic | Renamed. `enter`, `offer` and `release` still mean two things each, and `judge.go` is about the catalog |
| `Outbox.Release` trusted its caller, and an error could bypass it as an announcement | It checks for itself, and the error has a method of its own. The greeting and notifications still pass by it |

It confirmed that the pool never runs a session. Within the relay a session can still be run from another's step, and the package's comment now warns of that.
