# From the promotion to the last waiting client

**Decision.** Standbys keep the catalog. Proxies send their first requests while the epoch opens. A listener holds other work only until it listens again, and a slow replay holds only its own tables. A load of single writes meets the new primary in `async`.

## The roofline

Round trips between hosts, counted from the code, that the next step waits for. None grows with the number of proxies or standbys.

| Step | Before | After | The rules need |
|---|---|---|---|
| A follower connects, and the barrier commits | 8.5 | 8.5 | 1 |
| The record opens | 2 | 2 | 2 |
| The first lease, with the verdicts beside it | 1.5 | 0.5 | 0.5 |
| The catalog | 1 | 0 | 0 |
| A look at a replay's names, if it runs a function, and the fetch after it | 2 | 0 | 0 |
| The replay | 1 to 2 | 1 to 2 | 1 |
| A listener beyond that: its greeting, a `LISTEN` for each channel, a barrier and its verdict | 4 or more | 0 | 0 |
| The fleet hears that the replays are over | 1 to 2 | 1 to 2 | 1 |
| Each new statement's look at its names, and the fetch | 2 | 0 | 0 |
| **In all** | **23 to 25** | **13 to 15** | **5.5** |

The 8 fsyncs are [as they were](write-gap.md). Most of what is left is the follower's login, which is PostgreSQL's. Its stream also starts at the beginning of a segment, on a cold connection.
To connect it during the promotion was only argued: one that is behind the fork could be sent the winner's torn record, and report that as flushed.

## The catalog

[An earlier entry](write-gap.md#the-catalog) dropped a copy on the standbys, because the replays were over no sooner. **That was the wrong measure.** Replays hardly wait for the catalog, and everything after them does.
A trace of the `app` mix showed the epoch open 123 ms after the crash, the replays over at 209 ms, and the catalog whole at 535 ms. Until then one proxy answered 75 requests. Looks ran one at a time and took up to 120 ms, since each loaded new names.

The agent's connection hears of every invalidation, on a standby and through the promotion. So one poll in the new term vouches for the copy, or one pass over the stamps mends it.
A stamp is an xid, which a rewind can give to another change. So a store notes when its server started, and is loaded afresh after a restart.
A large catalog that has just had an invalidation is not taken, since its pass would keep every look waiting.

| Three crashes at 700 a second, everything on five shared cores | Longest wait, ms |
|---|---|
| Before | 636, 696, 870 |
| With the copy, and the first fetch and look sent during the opening | 322, 249, 386 |

## Listeners

A listener goes on only if nothing was notified before its hub listened again. The fleet waited for that proof, which has a barrier and a scan of its own: 47 to 98 ms with no replay at all.
Now the frontier that says the hub is listening bounds the scan, and the proof runs beside other work.

One crash in three under overload held the fleet for 1.2 s. [A hub waited for a session that never closed](bugs/busy-hub-never-listens-again.md).

## Slow and late replays

| Option | Result |
|---|---|
| A shorter wait for all | Only argued. It fails replays that are rescued today |
| The replay locks its tables on the server | Only argued. Two replays would block each other, and waiters would take every backend |
| Let a late replay commit if the WAL shows no commit on its tables | Only argued. `LOCK TABLE ... IN SHARE MODE` leaves nothing there, and is used to wait for inserts in flight. It also fails for any busy table |
| **After 100 ms, keep only the replays' tables and their neighbours by foreign key** | Other work goes on, and the replay has 5 s if nobody needs its tables |

It does nothing for an application whose every transaction uses the same tables. There a stuck replay still costs 1 s, and a proxy that keeps making headway up to 5 s.

Replays were also late through no fault of their own. The second now starts again when one has its verdict or a backend. A proxy is not silent while its link reports the epoch, or while the agent works out its answer.

## The commit mode

All three causes of flapping still held. A request that only prepared a write counted as a delayed reply. A new primary's first 100 ms could end the mode. And a queue that came back more than 2 s after a trial began the trials anew.
In the policy's model, a server that falls behind for one second in five now changes mode at most four times in ten minutes.

A load that `sync` just carries has no room for a backlog. So an epoch begins in `async` after 500 single writes a second, also if the mode was off. That costs such a load about 2 ms a write for 8 s.

## At peak

`go run ./bench --only '^peak/'` on 32 cores, with two cores a node, 120 backends and fixed rates: `app` at 1,400 and 1,800 a second, and single writes at 2,660. Those are 70% and 90% of what commit 9538a46 carried, and were not found again for later ones.
Each figure is a crash's longest wait in ms: the median, and the range.

| Commit | `app` at 1,400 | `app` at 1,800 | Single writes | Crashes |
|---|---|---|---|---|
| f75fd54, before | 1,743 (1,420 to 3,573) | 6,710 (1,870 to 14,013) | 1,620 (1,540 to 6,264) | 5, 3, 5 |
| 3f7296d: all of the above, and smaller changes to elections and to a transaction's cost | 557 (236 to 875) | 788 (557 to 901) | 491 (362 to 686) | 15, 9, 15 |
| 7a389b3: and the warm successor | 431 (245 to 629) | 620 (434 to 919) | 531 (418 to 750) | 15, 9, 15 |
| And the WAL searched while the epoch opens | 397 (234 to 792) | 623 (436 to 895) | 467 (338 to 763) | 15, 9, 15 |

No run had a 08007, and every read-committed transaction that the drill counts was rescued. The errors were repeatable-read transactions and listeners, and in later runs a holder of an advisory lock.

The early search brought the last verdict from about 28 ms after the opening to 17. The gain in the longest wait is within the noise.

**The aim of 0.25 s is missed.** Proxies hear of the promotion about 70 ms after the crash, and have a lease at 130 ms. Other work runs at 200 ms, or at 120 ms with no replays. The rest is the backlog on the winner's two cores.
There a poll of the catalog that costs 1 ms waited up to 100 ms for a core. So [we gave those backends priority](../experiments/urgent-control) through a failover.
The catalog was then ready within 6 ms of the opening, against 3 to 54 ms. But the replays ended no sooner, and the longest wait was 371 ms (242 to 631) against 407 (317 to 592), and for writes 527 against 416. It was not kept.
One more run of each is left out, because the host took the cores: their waits reached 1.8 s with the change, and 3.9 s without.
