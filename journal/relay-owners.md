# The relay's state has owners

## The problem

At ea48181 `Session` had 841 methods in 146 files, and `work` 392 fields. A point read ran 464 functions in 137 of the relay's 188 files, so every fix was on every request's path, and fixes kept causing bugs.
[Two earlier attempts](relay-shape.md) had given types to a few decisions, and features had undone that, since nothing measured it.

## The options

| Option | Verdict |
|---|---|
| Split by feature | LISTEN, advisory locks and cursors each call over 40 of the relay's functions and use over 50 of its fields. Not built |
| Move only the fields, behind methods | Tried on the sequences' seals. It hid 32 fields, added 142 lines, and left `Session` with all of its methods |
| Three passes by all owners at once: offer methods, call them, hide the fields | Not tried. Nobody edits another's file, but each pass waits for its slowest owner |
| An interface to the session for each feature | Dropped wherever it was drafted: it mirrors `Session`, and arguments that pass through it are allocated on each short write |
| **Move each decision with its state, one package at a time** | Chosen. The relay gathers facts, the package answers, and the relay acts |

Each of the top package's files has one of six owners. `scripts/lint` counts the fields that several owners assign, the exported ones of subpackages too, and refuses a rise.

## The figures

By `go run ./test/shape . proxy/relay`, without tests.

| | ea48181 | 8684e38c | e8f5b62f, after the move | 2edecc67, with later moves and features | Aim |
|---|---|---|---|---|---|
| Fields that several owners assign | 142 | 140 | 6 | 6 | Under 30: met |
| Lines of the top package | 27,700 | 28,987 | 15,244 | 14,989 | 13,850: missed |
| Methods of `Session` | 841 | 857 | 508 | 456 | 420: missed |

The subpackages, of which there are 68, have 23,700 lines. So the relay as a whole has grown by a third: declarations of facts, their comments, and the calls. A second pass gained only 574 lines, since a rule that leaves takes 5 to 30 and costs 2 to 5 to call.

Four of `enter`'s and `commit`'s checks still act and return a boolean: `checkedBefore`, `judged`, `checkedForCommit` and `mayCommitSchema`. Three more send their question themselves, though they no longer wait.

The commits of the move keep all 42 digests of `scripts/digests`, compared in full at e8f5b62f. Those reach 73% of the statements, and little of cursors, signals, names and logins.

`go run ./bench --only '^cost/' --sides '^Holdfast$' --host-cores 4 --rows 100000 --runs 1 --for 2500ms`, on PostgreSQL 18 and an otherwise idle VM of 32 cores, old and new in turn. These are ten of its 24 rows.
The host withheld up to 59 CPU seconds of a run, and none in the third pair. Cells are the proxy's µs for each transaction, in the three runs.

| | 8684e38c | e8f5b62f |
|---|---|---|
| `tpcb` | 497, 549, 394 | 429, 478, 347 |
| `orm` | 373, 287, 313 | 287, 366, 275 |
| `policy` | 296, 310, 253 | 334, 300, 256 |
| `update` | 74, 77, 68 | 68, 83, 61 |
| `oltp-read-only` | 1,101, 1,038, 806 | 967, 1,117, 741 |
| `read-simple` | 47, 60, 38 | 48, 38, 37 |
| `read-extended` | 66, 64, 46 | 57, 43, 42 |
| `read-prepared` | 53, 38, 36 | 48, 36, 35 |
| `function-read-prepared` | 56, 41, 39 | 57, 38, 37 |
| `app` | 232, 302, 210 | 213, 182, 202 |

No loss shows above the noise. The primary's CPU fell about as much in the same runs, so we claim no gain.

## What failed, and what is left

- Gathering the facts on settings took 7% of a request's profile at first. Statements that name no setting now skip most of it, which leaves 3%.
- Facts that are costly to compute reach `settings`, `custom` and `reuse` through seven small interfaces. Their adapters are conversions of `*Session` with about 40 short methods, which the count of its methods leaves out.
- Where a rule is a list of conditions on unrelated facts, a struct of those facts is as long as the rule. Moving one saved 4 lines. `mayDelegate`, `overAnyway` and the table of cancels stay for that reason.
- `backend.go` matches replies with messages and calls all six owners. Its framing was drafted as a package, and needed eight methods on every message's path for 30 lines.
- Some fields have one writer only through thin methods on `work` or `expect`, and are no type yet: `flags`, `snapshot` and `params`.
- The comment on the order of `commit`'s guards comes from reading them. No test shows that each order is needed.
- Hand edits did not survive a rebase over five others' renames. Scripts that cut from the current text did. One that touched 150 files was overtaken seven times; renames should land apart from moves.
- We guessed that an hour would halve the package, from each owner's share of the lines. Only the settings, which are mostly rules, went below their share. The protocol is mostly the order of calls, and lost a quarter.
