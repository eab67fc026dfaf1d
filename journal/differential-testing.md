# Testing against a direct connection

## The problem

The proxy runs BEGIN, COMMIT, DEALLOCATE and LISTEN itself, puts its own statements between the client's, and moves
sessions among backends. Each of those is a guess about what PostgreSQL would have done. A test with expected values
written by the proxy's author holds the same guesses, so the expected values had to come from PostgreSQL.

## What was built, and what each part found

| Method | Size | Found |
|---|---|---|
| Transcripts written from the design's list of traps, before the proxy existed | about 200 cases | 15 differences on the first run, most of them small; with a cut at a random message, the shared statement and the LISTEN below |
| Seeded random sessions, run in step on both sides | 30 steps each, from about 40 patterns | most of the serious faults |
| The same with one connection cut at a random message | | the faults in replay |
| A cut at every message of 13 kinds of commit | 302 cuts a run | one crash; no write doubled or lost |
| The same, with the withheld requests delivered late | 142 cuts | 08007 where a verdict was possible |
| Ten drivers across a failover | | nothing: all passed at once |
| pgx's suite | 641 tests | one fault |

The drivers passing at once, on a build that leaked `lastval` between sessions, is the lesson. Drivers use the protocol
in the few ways that any proxy's author thinks of. The faults were where two features meet, nearly always just after
an error, and only the random sessions went there.

## The faults, by kind

**An assumption that was not taken back.** Messages are forwarded on the assumption that they succeed, and after an error
PostgreSQL skips the rest. Each piece of bookkeeping needs its undo, and three had none.

- The proxy counted a backend's sequence values as cleared when `DISCARD SEQUENCES` had been skipped, or never sent
  because the block had failed. It then read `lastval` back, and gave the session another client's value.
- When one of the proxy's own statements failed, the Close of its portal was skipped. Every later ROLLBACK needed that
  portal's name and got 42P03, so the session could never leave its transaction.
- A syntax error counts as "may have committed on its own", so a `RESET ALL` earlier in the batch was kept.

**A version's quirk.** On PostgreSQL 18 a Query that follows an Execute does not end the implicit transaction. That was
known. It was not known that a Sync straight after that Query leaves the transaction half ended, so that the next
message, from any client, gets `XX000 unexpected state STARTED`. Running an empty statement before the Sync ends it properly.

**A shared statement is not a value.** Equal statements share one name on a backend, with the parse-time settings in the
key. But the server parses a cached statement again after a schema change, under the settings of whoever runs it next.
One session that had since changed its time zone could thus change the meaning of a literal for the others. Such a session
now gets a copy under another name. The first fix keyed the copy by the catalog's content, and the test still failed:
dropping and recreating a table gives the same content. It is keyed by the catalog's generation.

**A value read too early.** Settings are read just before the commit, so that they are known if its reply is cut off. With
`set_config($1, $2, $3)` the value read may be a local one, and it became the session's. Such a session is now ended
with 08006 instead. A deferred trigger could likewise change a setting after it was read, so they are now fired first.

**Replays that differed for no good reason.** An error carries the name of the server routine that raised it. In a failed
block, 25P02 comes from Bind on a backend that has the statement and from Parse on one that does not, so the digests
differed and the client got 40001. A second BEGIN also left its portal marked as spent.

**Waits without an end.** A batch of reads that also described a prepared write was sent to a replica, found not to be a read, and
surveyed again, for ever. And a LISTEN waited for ever, if the shared connection broke while its session listened on another channel.

pgx's suite found that a prepared FETCH may change its columns, which the check for changed result types refused.
Reading the code, not a test, found that half of a wide row could be passed on while its commit was under way. We expected
lib/pq to double the write when the connection then dropped. With the fix taken out it reported the reset and did not
retry, so the harm shown is a dropped session with an unknown outcome.

## Choices

**Errors in a failed block: imitate, or ask?** A block can fail before any backend has it. The proxy first answered
everything there with 25P02, but PostgreSQL gives 26000, 34000, 42601, 42P05 or 3B001, by rules that differ for each
message. Imitating them would have meant a case for each. The proxy now opens a block on a backend, fails it, and
forwards the request. That costs a round trip, on a path that a correct application hardly takes.

**Making backends change hands.** A budget of one backend would give a dirty backend but never a different one, and cases
with two clients would block. Other sessions therefore hold every backend but one, and between two steps they take that
one and give up another, full of their own settings and statements under the same names. The test checks that the PID does change.

**A failover for each case, or shared?** A failover takes seconds to heal. Cuts are cheap, so every case gets one. Eight
sampled transcripts get a failover each, and 24 random sessions or 80 stopped commits share one.

**How strict under faults?** Allowing 40001 anywhere would pass a proxy that never replays. A random session has its own
table, so at read committed its replay must match, and 40001 is a failure. That rule found both false divergences.

## Memory

A thousand open transactions, each sending more than its journal may hold, first took the proxy to between 1.2 and 1.6 GiB,
with a `journal_total` of 256 MiB.

| Change | Peak |
|---|---|
| Let go of a dropped journal, whose array an empty slice still held | 1,055 MiB |
| Count a buffer's spare room, as it doubles, against the total | 731 MiB |

What is left is about twice the live heap, which is how Go's collector runs by default.

## Tests that were wrong

- `ROLLBACK AND CHAIN` in a failed block does not keep the level given in BEGIN, because the error has already undone it.
  A replay test assumed that it does, and so did the proxy. A random session showed both.
- A result cut halfway does not mean that the client has seen any of it. The test now reads rows before the fault.
- Stopping the WAL senders does not keep commits from the standbys for long: they connect again.
- The random sessions prepared a literal whose meaning depends on `DateStyle`. The direct side then disagreed with itself,
  as the server may parse a statement again whenever another session changes the catalog. Transcripts cover that literal now.
- The random sessions spent most of their steps inside failed blocks, until a step that rolls back only there was added.

## A second look at the safeguards

The rules for [clean backends](clean-backends.md), [replay order](replay-order.md) and [the seal](sequence-seal.md) were each written against a few cases. We read them for what they
assume, and ran about 105 short SQL scenarios directly and through a proxy, with a new session looking at the freed backend after each step. Others ran across failovers.

| Found | Fix |
|---|---|
| A local `set_config` with a computed name was overwritten by the session's own value, which the proxy lent too late. A tenant read the wrong rows | Such a statement is given all the session's settings first |
| A function that is labelled `IMMUTABLE` and reads a custom setting left one tenant's value in a cached plan, and the next tenant got it | After a statement that reaches one, the scrub also discards the plans. No other statement pays |
| After `SET LOCAL`, a session-level `set_config` that was skipped wiped the session's value | The value is lent beneath the local one first |
| A cursor or deferred trigger that set something after a `RESET` lost it, and the cursor left it for strangers | Such names count as changed again |
| `FETCH` from a cursor over `nextval` showed a value that the next primary issued again | A `FETCH` claims what the transaction's cursors may draw |
| A trigger or default added directly on the server left a role on a backend for good | A change of the catalog has each backend scrubbed |
| A `set_config` in a statement that failed, or the `SET` clause of a role or function, left `''` for strangers | They count as making the name |
| A skipped `set_config` made its name. After computed names, a flag that nobody had set read `''`, and its cast failed | Such names are read back after the transaction |
| A tenant's `INSERT` waited for another tenant's migration: the proxy read the sequences of every table of that name, which locks them | Sequences that share a name are not read in a block, and the reply waits for the quorum. `currval` after a commit waits 50 ms at most |
| With a connection for each request, `BEGIN; SET LOCAL ...; INSERT` in one string, or a lookup ahead of the `SET`, opened 51 backends in 50 requests | 1 and 2: a transaction is not moved for a name that it makes, or that its like have made |
| 40001 or 0A000 for reading an unset name after a write or a pin | The name is learnt from any read, and a session that pins starts on a backend that lacks what it lacks |

Nothing was found in 54 ways to go on after a lost transaction, 33 ways to take a lock or do what no rollback undoes, or 21 ways to cut a commit's wait short.

The limit on `currval` costs the server about 1 µs a call (1.9 to 2.0 against 0.8 to 1.3, in a loop of 300,000 on a machine with three times as much load as cores). A block that is shown
an id from sequences that share a name now pays what `id-unreadable` does in [that table](clean-backends.md#what-it-costs), as those of more than eight tenants already did. The other fixes were not timed.
Asking `pg_locks` which sequences the backend has locked would avoid that wait, but it reads the whole lock table; this was only argued.

Left as they are: the moment until a direct change is found, a guess of "made" on a backend that knew the name, and a backend for each connection that reads a name and then makes it, which a direct connection costs too.

## Not done

The random sessions have one client each. Locks, deadlocks and cancels between clients are covered only by transcripts,
without faults. The remaining differences are in `docs/compatibility.md`; most have a transcript that fails if one goes away.
