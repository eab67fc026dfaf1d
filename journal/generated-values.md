# A replay keeps the values that its client has seen

**Decision.** A first run keeps the rows that may show a generated value. A replay parses those statements, puts the values into their text, analyses the new text again, and is refused if anything that is left could tell.
[The manual](../docs/generated-values.md) lists the forms.

## The problem

Of 179 interrupted transactions that six web applications had written in, 45 survived a crash. Every failure in Redmine, Gitea and Miniflux had received an id, by `RETURNING` or `lastval()`. The replay drew another, so its digest differed.

## Options

The first four were tried in a prototype.

| Option | Result |
|---|---|
| `setval` before the statement | The rewind outlasts a rollback, and needs a privilege |
| `ALTER SEQUENCE ... RESTART` in the replay | It blocks all other draws until the commit |
| A `now()` of our own, earlier in the search path | It misses defaults and `CURRENT_TIMESTAMP` |
| Put the values in, and trust the digests | In seven of ten traps the replies matched and the data was wrong |
| Ask for `currval` after each insert | Only argued. It fails the client's transaction if nothing was drawn, and tells nothing of UUIDs |
| Have the replay's backend describe the table | Only argued. It is exact, but hundreds of cold backends would plan a catalog query while the fleet waits |
| **Put the values in, by the proxy's copy of the catalog, and analyse what is left** | Below |

The catalog has a table's generated columns behind its storage, outside the hash of its definition. Otherwise a switchover from an older agent would look like DDL, and bar every replay.

## Why it holds

A replay is right if PostgreSQL could have run it: `nextval` gave those values, and the transaction began at that time. [The seal](sequence-seal.md) keeps a shown value from anybody else.
A row that the proxy had but its client did not is dropped, since no seal covers it. The rest is whether the transaction could notice.

| Trap | What went wrong | The rule |
|---|---|---|
| An id is drawn under a lock | 47 of 80 ledgers were out of order | None new. [Replays go first](replay-order.md) |
| A default keeps a counter | It was skipped, and numbers came twice | Only a default that is exactly `nextval`, a UUID or the time is replaced |
| An upsert shows an older row's id | A deleted id came back | The lock keeps that row there. Nothing may use the proposed id, and `currval` becomes unknown. A direct connection that gets ahead [fails the replay](direct-connections.md) |
| `DO NOTHING` skips some rows | The id went to another row | Every row must have come back. For a query, one row too many is an error |
| An unseen draw comes first | It was now the greater | Refused |
| A function calls `currval` | It linked the wrong row | Refused. A call in the statement gets its value as [after a change of backend](sequence-values.md) |
| A trigger reads the clock | Periods overlapped | Refused |
| An unseen default reads it | It differed from the `now()` that was shown | It is written out |
| The input `'now'` | The same | Refused |
| A later query shows an older row's UUID | Argued: the new row would get it too | The query must be proven to show the new row, unchanged |

The second analysis is what makes the list short. Whatever the rewriting does not understand stays in the text, keeps its effects, and meets these rules.
The new text comes from the parser's library, which can leave out parentheses, so it is parsed again and must give the same tree.

`go test ./test/mutants -run EachRule -timeout 30m -kill` takes out each of 29 rules, and a test fails for each. CI only checks that the mutants still apply.

## Keeping no more than was seen

Each kind of keeping brings refusals, and a transaction that has seen nothing was rescued without any. So a replay starts with what its kept rows plainly show. If it diverges, it starts over with more:
values that a later query read back, then those of upserts, then the time. That is at most three more runs, which a transaction that fails for another reason may pay too.

Our first version rewrote every insert once any row had followed one. A block of thousands of them would have missed the second that the fleet waits. That was found by reading, and never measured.

## What it gains and costs

With `scripts/applications`, none of 780 interrupted writing transactions of 13 programs failed for a generated value, and 15,000 audited writes were right. Others failed for their locks or their rows.

With no fault, the xid's query has one more column, and the proxy copies some rows. These are transactions a second from `go run ./bench -before`, with 16 clients on four cores of a machine whose load was over 50. Each is the median and range of nine runs in turns, so they cannot show a cost of 3%.

| | Before | With this change alone |
|---|---|---|
| `cost/tpcb` | 1,826 (1,588-2,195) | 1,801 (1,261-2,019) |
| `cost/orm` | 1,550 (1,219-2,009) | 1,535 (1,287-1,995) |
| `cost/orm-simple` | 1,307 (1,008-1,688) | 1,365 (900-1,707) |

Rewriting takes 0.2 ms for a short insert and 3 to 5 ms for River's, off the proxy's thread. On five starved cores the share of replays that came too late rose from 10% to 25%.
In a trace on four such cores, 44 waits for a rewriting took over 15 ms, and 448 for the new primary's catalog.

## What it does not cover

- Values from triggers and functions, such as an `updated_at` that a trigger sets and `RETURNING *` shows, or Sequelize's `findOrCreate`.
- A second failover after the epoch has opened and before the replay has caught up. That gets 40001 for its locks. One after it keeps the values again.
