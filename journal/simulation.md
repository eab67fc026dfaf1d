# Simulating the relay from the clients' side

## The problem

The relay was about to be rewritten, and its promise simulations were the net under that. A review found holes in it: `Buffered()` was always 0, there was one user,
no COPY, pin, savepoint, LISTEN or DDL, no share above 6, and an oracle gave the verdicts. The check that every ending was reached turned off under `-run`.
They also read the relay's fields, so they had to change with the code that they guarded.

## Options

| Option | Result |
|---|---|
| Compare verdict totals across a refactoring | Kept, but weak: equal totals do not show equal bytes. |
| A digest of each connection's messages | Kept (`internal/testkit/seeded`). It masks cancel keys, marker tokens and statement aliases, and ignores how bytes are cut into writes. It repeated exactly on 2 cores and on 32. |
| Widen the old world | Only argued. Its log is a counter, so no real verdict can be read from it, and each step would have moved the digests while the rewrite needed them still. |
| A second world that uses only the exported interface | Kept (`internal/relay/simulation`). It needed no edit when the commit phases and the scheduler replaced what it tests. It costs a second model of a server. |
| Run the agent's whole `term` in it | Only argued: its goroutines and timers would end the repeatability. The rules became `server.Judge`, which asks its server through an interface and runs there as a coroutine, over `control.LockWatch`. |
| Real buffer sizes for back-pressure | Only for one large transfer in 40. Otherwise some links overstate `Buffered()` a thousandfold, so that small messages meet the same branches. |
| 900 short schedules with three clients and a fault every few turns | Dropped. They took 14 s of CPU and caught one of seven reverted fixes. Cancels and crashes ended most transactions before anything else could happen to them. |
| Scripted scenes, with the fault at every step | Kept in their place. They catch six of those seven in about a second, and found a 14.7 s wait that thousands of random seeds had not. |

A seed draws one or two proxies, one to three users, a share from 2 to 64, three or five nodes, and only some kinds of statement. A client knows nothing but its replies.
From them it works out its settings, temporary tables, cursors, locks and rows, and one statement shows it all that its backend really has. At the end each statement's verdict is compared with the surviving log.

    go test ./internal/relay/simulation -schedules 8000 -first-seed 1000    # 4,000 random seeds
    go test ./internal/relay/simulation -run Traffic -schedules 1 -first-seed 1234 -trace-wire

## What it found

The guess was that back-pressure would hide the faults. It hid one. Most came from an error that falls on a statement *of the proxy's own*, which the old model never gave.
All were found in the model. None was reproduced on a real server, where the window for a cancel to hit them is microseconds.

| Fault | Fix |
|---|---|
| A replay ran ahead past a Sync. If its prelude or BEGIN failed, the later requests committed on their own, and again in the next replay (P3) | A Close stands in for each Sync, so the server skips them all |
| A slow client's cancel gave 57014 for a write that had committed | The cancel waits while the session waits for room |
| A call that was sent as a read ran a new definition, wrote with no marker, and was run again or called undone (P3) | It is marked if the change is announced before it is sent, and gets 08007 if it is lost after |
| An error at the proxy's BEGIN left the client outside its block; one at its ROLLBACK left it inside one | A failed block is opened; the ROLLBACK is sent again |
| A session that waited for a cancel to land was told the parameters of those stacked behind it (P5) | They are fixed before the next report |
| A `DISCARD ALL` stood after "nothing took effect" (P5) | It is undone with its attempt |
| A statement was forgotten after its ParseComplete, if the proxy's Describe failed (P5) | Its undo mark follows the Parse |
| A client whose Sync came late missed its ParameterStatus, and one whose reply a replay completed got it a request late | The session stays active until it has been told; the replay catches up first |
| Waits past 10 s (P7): a replay started the next request's clock afresh; a second outage had a new deadline; DDL and its rollback waited to be announced | Each counts the time already waited, or does not wait |
| A cancel failed an idle client's replay; a second cancel gave a second error; an error was followed by status T; a replayed COPY gave FATAL | One condition each |

## Does each dimension catch a fault?

One line of the product was broken at a time, and the seeds of CI were run.

| Broken | Failing seeds, of 150 |
|---|---|
| A slow client does not pause its backend; its `Drained` does nothing | 14; 30 |
| A slow server's `Drained` does nothing | 80 |
| COPY ignores a slow server; drops messages | 12; 42 |
| A cursor does not pin; the loss of a pin is not told | 40; 48 |
| `ROLLBACK TO` keeps its changes | 27 |
| DDL is not announced | 21 |
| Users share backends | 117 |
| The loss of a hub is not told; notifications are not held | 20; 6 |
| The last-backend guard drops a request | None, since 53300 is allowed there. All 15 of the pile-up scene |
| A verdict has no fence; no new barrier | 17; 64 |
| The search misses an unseen commit; an abort | 1; none, but 59 of a scene's 75 |

Counts may be one off: some runs had a seed that failed without the change. Three mutants passed at first. Peers now stall when a large transfer starts, and the other two got scenes.

## The model was of the built-in database

A review found that every simulated catalog came from `effects.BuildCatalog`, for which `Analyzer.Builtin()` is true. The relay branches on that in 16 places, so no seed had
ever sent the schema check, the probe for the xid and the settings, the signature of a notification, or a `SET` that restores a startup value.

| Option | Result |
|---|---|
| Replace `Builtin()` by named capabilities, and give the model some | Only argued. There are two engines, and one has none of them, so the model could then have a mixture that no server has. |
| Give the model a catalog of PostgreSQL's kind, in seven seeds of eight | Kept. No product code knows that it is simulated. |
| Count statements that the model does not know | It did so, and nobody read the count. Such a statement now fails the seed. |

The model also gained definitions that are announced to nobody, and looks that vouch only for the names that were asked about.
Its first 2,000 seeds found [a lost setting](bugs/failed-check-skips-epilogue.md).

| Mutant | Failing schedules |
|---|---|
| The check's answer is ignored | None of the 600 random ones, whose function only writes or reads a setting: the marker and the settings that every backend is given cover those. 29 of the 75 of a scene in which it comes to take an advisory lock |
| The probe's xid is misread | 60 |

One check was widened. A block that is lost answers `SAVEPOINT` and `RELEASE` as it does `ROLLBACK TO`, so [that a driver's housekeeping does not use the error up](swallowed-errors.md), and may then have reported
an earlier `application_name` of its own. Two of 3,000 seeds did so. The name is still judged at the next statement of any other kind. A second reader saw that this also excused healthy blocks, so such a block must now not commit.

## Coverage and cost

| Statements of `internal/relay` | |
|---|---|
| The old promise simulations, before the rewrite | 62.0% (the review had counted 72% at 3599dc4, of less code) |
| The same, after it | 57.5% |
| The new one alone | 70.7% |
| Both | 71.1% |

The new package takes about 21 s of CPU, and a random seed about 0.1 s. The old simulations now run their seeds side by side.

The fixes add a few comparisons to a request and no round trip. `BenchmarkRequest` across the first eight was run on a shared machine, and its runs differed twofold, so it shows nothing either way.
A call of a function runs on the primary with a marker while that function is being redefined.

## Still open

- Not simulated: sequences, PIDs and statistics, the event trigger, logins with defaults, memory limits, hand-over, and a deposed primary that keeps running. The frontier, the gate and the catalog's agent are models.
- A call whose function is redefined to write, and then back before it is judged again, was thought able to run twice. That needs a call on the primary without a marker. A scene plays it, and no interrupted call has lacked one there or in twice CI's schedules.
- Marking a queued call has no scene, and the seeds of CI pass without it. About one seed in a thousand needs it.
- A cancel that hits the prelude of a pinned session ends it with 08006. That is explicit, and the simulation allows it.
- Any change to the relay deals CI other schedules. A seed that then fails may show an old fault: sweeps of 3,500 and 4,000 seeds each found one, and the last, of 3,000, none.
