# Advisory locks and listeners across a failover

**Decision.** A session's advisory locks are taken again at the start of the next epoch, and a hub listens again, if the WAL and the new primary's
agent prove that nothing came between. Whatever is not proven gets 08006, as all of it did before. For locks that includes [a backend whose end nobody saw](#why-unproven-ends-are-off), unless `proxy.retake_unproven_locks` is on.

## The problem

Session advisory locks were the largest single cause of failed rescues under real applications: 73 of 210, all MediaWiki's. A planned switchover ended
those sessions too. Two sessions that queue for one lock, as in a leader election, held a switchover up for 21 s in the drill, since the waiter counted as a running transaction.

These are the statements, from the programs' sources:

| Program | Takes a lock with |
|---|---|
| Rails, Flyway | `SELECT pg_try_advisory_lock(123)` |
| golang-migrate | `SELECT pg_advisory_lock($1)` |
| MediaWiki | `SELECT (CASE WHEN pg_try_advisory_lock('123') THEN EXTRACT(epoch from clock_timestamp()) ELSE NULL END)`, often within a block. It tests one by a try and an unlock in one `CASE` |

## Knowing the counts

`pg_locks` shows a lock once, however often it was taken.

| Option | Result |
|---|---|
| Count on the server: take the lock for the transaction as a guard, unlock until that fails, and lock again | Only argued. Exact for any statement, but the failing unlock writes a warning to the server's log each time, and a cancel in the middle loses the lock with no fault at all |
| Rewrite each call so that it notes its key in a setting | Only argued. It changes users' plans and texts, an error rolls the notes back, and it reaches no function |
| Read the keys and results in the proxy alone | Only argued. It knows nothing of `hashtext('name')`, or of MediaWiki's results |
| **List the locks after the statement, and search for the counts that explain that list** | Exact for all of the programs above. It only reads |

A lock that a function or a query over a table has taken is *uncounted*. Job queues take theirs so. It is taken again once, so the job runs to its end with no second worker.
Its unlock could not be answered, since the client may have taken it twice, so the session ends there. Answering the unlock and ending the session afterwards would fail
no request, but a client with a count of two would have had a true answer and no lock.

## Replays

We first meant to take back the locks of the transaction's start and run its lock statements again. That fails in three ways. MediaWiki's reply has the clock in it. A lock that
the transaction has since freed may be another's by now. And a try that failed succeeds if the real holder's retake is a moment slower.
So a replay gives those statements their first replies, and the session gets its locks as the client last knew them.

An unlock that was in flight may have run, so its lock is not taken again. A plain one is then told that it has freed it. Any other form ends the session.

## Nobody else before the old primary's end

An idle holder has no xid, so the end of its backend leaves nothing in the WAL.

| Option | Result |
|---|---|
| Take a verdict from a later epoch as proof | Wrong. A paused proxy hears of its backend's end and of the crash together |
| A temporary object as a tombstone, which an exiting backend drops before it frees its locks | Only argued. It is the one complete proof, but it needs a privilege, fires event triggers, and spoils the backend for the pool |
| Proxies remember what they have granted | Only argued. The one that granted it may be dead |
| **Each acquisition writes the backend's locks to the WAL, and its reply waits for the quorum** | Complete for clients of the proxies. It costs those who take locks, and nobody else |

Transaction-level locks conflict with session locks, and must not pay for a record. A token's last digit had two bits to spare, so a marker now says for nothing whether its transaction may have
had such a lock, or notified. A commit without that word counts against every claim in its database, and so does any commit of a direct connection.
A backend that has ended with a FATAL of its own is never claimed. One that has said that its server is ending needs no search.

What is left is a connection that is cut without a word, whose lock a direct connection or a transaction-level request takes and frees without writing, after which the primary dies before it can answer the proxy's question.
No record of that exists anywhere, and no data shows it.

## Nobody else on the new primary

Proxies wait at the gate. For direct connections the agent first listed its server's sessions and counted its logins, which was wrong both ways. It now [holds the locks itself](direct-connections.md#advisory-locks) from before the promotion.

## Why unproven ends are off

We looked for a way to close the gap above, and found none that is cheap. All were only argued.

| Option | Result |
|---|---|
| The tombstone, or the agent's lock on the backend's temporary schema, which its exit waits for | A backend must be prepared outside a block, and MediaWiki takes its locks within one. The schema shows in `current_schemas` |
| A second backend that waits for each lock | It doubles the holders' backends, and keeps other shared takers out |
| The log's gate holds a backend that has lost its client | An idle one that reads a plain end of input logs nothing |
| The old primary's agent logs each backend's exit | It narrows the gap to a millisecond, and does not close it |
| **Go by how the connection ended** | Exact where the host outlives the server. It cannot cover a silent host |

A backend that ends by itself sends a FATAL first. The exceptions are one that has lost its client, one that is blocked in a write, and one in a commit's wait, which sends a warning.
So an orderly close with little output and no such word means a kill, after which no lock is ever freed. A relay can close a connection too, so the server must see the proxy's own address and port.
A reset may follow a lost FATAL, and counts only on the loopback.

The search of the WAL stays as a second guard behind that proof, and in the drill's `orm` mix it ends most holders: some transaction had nearly always committed under a lock of its own since the last sign of life.
We [tried](../experiments/killed-holders) not counting such a commit after an orderly close. Another session's list of the lock still counted, and so did a direct connection's commit. About a third of that mix's busy backends end with a reset, since they have unread input.
On the loopback that can also be a cut, so for those every such commit counted as before. Logging the keys of transaction-level locks would be exact, but each such transaction would pay for it.
That change was not kept. It relaxed a guard on mutual exclusion with no test on real servers, and showed no gain: on four starved cores, 26 crashes of that mix still ended 13 holders, 12 of them by this search. In earlier runs, 6 of the 7 refusals that we traced had seen no orderly close.

We also found a fourth way to end without a word: a backend that waits for a lock when its postmaster dies. Its server is ending then, as for one that says so.

`proxy.retake_unproven_locks` trusts the WAL alone, and so rescues MediaWiki's transactions when a host is lost too. Every proxy writes the records, so it need not be set alike.

Contests for a lock are in the simulation's random mix, where they found two faults. Statements that were pipelined ahead of an unlock ran again without the lock.
And a primary whose epoch never opened could have given the lock to a direct connection. Both now end the holder.

## Listeners

A hub notes the xid of the last transaction that it has heard from, which the proxy's closing notification now carries. Notifications arrive in the order of their commits. For those that have none, from triggers and
direct connections, it asks its backend for the end of the WAL and whether any commit holds the lock for notifying. The agent then [waits for those commits' signals](bugs/commit-signals-late.md), and one more round trip brings their notifications. A heartbeat `NOTIFY` would prove the same, but takes an xid and that lock four times a second, and keeps an idle cluster writing.
After listening again, the hub asks whether any later commit may have notified. That search runs into the new epoch, so it covers direct connections there as well.

A commit that survived while its notification was still waiting for the standbys at first ended the listeners. About 1 in 100 of the `app` mix's transactions notifies, so at peak that is likely in any crash.
Where the text or the parameters show every notification, the closing statement now also writes them to the WAL, in the same call. A trigger's cannot be known, nor one from a query over a table.
A WAL message does not show its database, and any role can write one. So a copy counts only if its transaction changed rows in the listeners' database, or [a proxy has sealed it](bugs/ordinary-commits-end-listeners.md).

On 12 proxies with 10 ms round trips, most hubs were still refused, and no log said why. We found two causes by reading. Such commits can keep their lock taken all the time, so that no ping proves anything and the position grows too old.
And one that queued for that lock wrote its copy before the position. The search now starts 2 MB before the fork, and widens. It has not been measured there again.

Sequelize's temporary functions made their transactions count as ones that may notify, which ended the listeners in about half of the mix's crashes. The analysis follows such calls, so they no longer do.

## A switchover

A pin under 2 s old is most likely within one web request, so its session may go on during the drain, and is waited for. That ends 4 s after the first attempt, so that a stream of new pins cannot put a switchover off for ever.
A request that only waits for an advisory lock no longer counts as running.

MediaWiki keeps a block open while it writes to its cache on a second connection, often through another proxy. Holding all traffic for longer could never end such a block. So the first half of the long attempt holds only new blocks throughout, and the rest in pulses.

## What we got wrong

- A proxy that had been paused heard of the new epoch before it read its holder's FATAL, closed that connection unread, and took the lock again. It now reads on until the claim is settled.
- A second Execute of a portal counted its calls again, so a lock came back with the wrong count.
- A backend that was closed within moments of its login was in no report, and looked like a direct connection. Reports now keep each closed one for 100 ms. That is our reading of three needless refusals.
