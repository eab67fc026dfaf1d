# Direct connections on a new primary

**Decision.** They are not kept out. A commit of theirs that meets a replay's locks is found in the WAL, and ends the replays. A holder's advisory locks are taken by the agent before the promotion, and passed on through the lock queue.

## The problem

Only proxies wait for [the replays](replay-order.md). With a replay held up at its first statement, a direct connection changed its row, changed a row that its write read, deleted the row of its upsert, rewrote its table,
and had its advisory lock. The replay committed in all five, on PostgreSQL 15 and 18, and the first also on the built-in database. No reply differs, so no digest can tell.

For session advisory locks the agent listed sessions and counted logins. PostgreSQL adds a login to that count late if the statistics are locked. That could hide a visitor, and it ended a holder needlessly in 1 of 12 runs of ten crashes.
Any monitor that was at work in the database ended all holders too.

## Options

| Option | Result |
|---|---|
| End direct sessions, and refuse logins by a missing `local_preload_libraries` that proxies override | Only argued. It ends monitors, refuses the last release's proxies, and takes two reloads. A role's default outranks it, and it misses background workers and Patroni |
| Delay logins by `post_auth_delay` | Only argued. Any signal ends that sleep |
| Stop their processes, or hold them in the log's gate | Only argued. A stopped one may have a lightweight lock, and stays stopped if the agent dies. An idle one makes no rare system call to trap |
| `default_transaction_read_only` | Only argued. `BEGIN READ WRITE` passes it, and so do advisory locks |
| A second verdict for each replay that has caught up | Only argued. It adds a barrier and a scan to every failover, and a proxy knows only some of the tables that a statement writes |
| End the replays at any foreign commit, as was done for subscriptions | Only argued. A heartbeat table would fail them all |
| **Compare the tables of foreign commits with the locks of open transactions** | All five get 40001, and a commit to another table does no harm. Proxies need not know of it, and it works under Patroni |

## Commits

No proxy commits during the replays, so every commit but the agent's is a rival's. A replay holds a lock on each table that it has read or written, so `pg_locks` has its whole footprint.
`LOCK TABLE` and advisory locks leave nothing in the WAL, so those meet any commit in their database. A rival's own next transaction has the same locks. It shows that it is no replay by ending within 20 ms.

The first look scans the WAL since the promotion, beside the verdicts. A later one compares two snapshots, beside the frontier's own query, and scans only if a transaction other than a barrier has committed.
On loaded cores the first took 8 to 16 ms and a later one 1 ms. At first every request of a proxy with replays waited for a look, and a slow one made that proxy seem silent. Now only one that follows a catching up does.
A failover with no replays makes none. One overlap fails all the replays that are left, since the frontier has one answer for a proxy. The built-in database goes by any change.

Any commit on a primary in between, whose epoch never opened, fails the replays too.

A rival that takes a replay's lock and commits nothing is not seen, as it is not [before the fork](replay-order.md#the-choice).

## Advisory locks

No record shows who has had one, so only prevention is exact. A standby grants advisory locks, and its sessions outlast a promotion. Each voter's agent asks the proxies for their sessions' locks, and takes them while the election goes on.
The holder's new backend then queues for each lock. The agent frees it once `pg_blocking_pids` shows nobody else in the way, and the server grants it within that call.

| Other ways to pass it on | Result |
|---|---|
| Free it, and let the holder try | Only argued. A visitor fits in between |
| Both hold it shared, and the holder upgrades | Only argued. A shared visitor fits beside them |
| The proxy takes it on the successor by itself | Only argued. If a host dies in silence, the proxy hears of that only after the promotion |

At first a promotion waited for no proxy. On starved cores the election often beat the answers, and holders ended. It now waits [up to 2 s](bugs/promotion-outruns-holders-locks.md), but only for live proxies whose sessions have used such locks in the last minute. Patroni gives no notice of a promotion, so holders end there.

## What we got wrong

A test had a direct connection wait in a `DO` loop on each standby, to take the lock after the promotion. Once its holder went on, and we feared a third gap. But a voter ends every open transaction on its standby, so that visitor never took any lock.
The test passed only while the list of sessions was made before that. Its replacement holds the retaking statement back until the visitors have been.
