# Replays must get their locks back first

**Decision.** An epoch begins with the whole fleet's replays and nothing else. A replay that is late for that, or whose locks had passed on before the crash, gets 40001.

## The problem

A test of `pgbench -M prepared` across a failover hung until CI's 60-minute limit. In a loop it hung in about 10 of 110 runs.
We first suspected the test's own clean-up, since the only stack that we had was in it. The console of a hung proxy showed
otherwise: three sessions idle in a transaction, four active, and no queue.

On the old primary, session X held a row and Y was waiting for it. On the new one both ran at once. Y had less to replay, so it
took the row, and X's replay waited for Y. That would be harmless, had one thread not been driving both: pgbench was blocked in
`PQprepare` for X, which directly can never wait, and so it never read Y's answer. PostgreSQL sees no deadlock in that. An old
application with two connections on one thread is in the same position.

There were two faults. The order of locks changed, and a replay that was running on a server had no deadline, against P7.

Our first answer let replays go first within each proxy, for 300 ms at most, and added the deadline. That ended the hang: 100 of 100 runs passed.
But it took the order for a matter of progress, and it is one of truth. A holds a lock, and B waits for it on another proxy. A's proxy is paused for half a second across
the failover. B takes the lock and commits. Then A's replay takes it, sees the same replies and commits too. Both held one lock, and neither got an error.
Digests cannot show that, since a lock has no reply to differ.

## Options

| Option | Result |
|---|---|
| A deadline alone | Ends the hang, but after 9.5 s and with 40001, in a failover that otherwise costs 0.3 s |
| A short `lock_timeout` in replays | Only argued. It turns brief waits on a hot row into errors, and sees nothing of a B that has come and gone |
| Roll Y back when X is stuck | Only argued. Y's client may already have been told that it has the row |
| Replays first within a proxy | No hang, and the wrong answer above |
| Never replay a transaction that holds a lock | Only argued. That is every one that has written |
| Wait for every proxy, however long | Only argued. One frozen proxy would stop the fleet for the 3 s that it takes to give it up |
| **Replays first across the fleet, and 40001 for one that is late** | Right in both cases, for the waits below |

## The choice

Whatever the interrupted transactions had been answered, they held together on the old primary, so those parts cannot block each other.
A replay may commit if nobody can have had its locks, either before the fork or after it.

**After the fork: the gate.** An epoch begins with a flag in the frontier, under which proxies send only replays and proven reads. The primary's agent lifts it when
every linked proxy has said that it has caught up. Limits run only from when some work is waiting: 250 ms for a proxy that is silent, and 1 s for one that keeps asking. That second [now counts from the last replay that caught up](real-applications.md#late-replays), up to 5 s.
A proxy learns that it was in time from an answer to a request that it sent after catching up, and that arrived before the gate was lifted. No clock is part of that proof.
The answer names the epoch that came before, so a proxy that slept through a whole one is refused. An agent that has restarted cannot know, and vouches for nothing.

**Before the fork: the log.** A backend may have been ended just before the crash, with its proxy none the wiser, and its waiter's commit may have survived. PostgreSQL logs an abort
before it frees any lock. So the search for markers also looks for the transaction's abort, followed by any commit but a barrier. Counting every abort would refuse all replays after a
clean shutdown, where everything aborts. A subtransaction's abort does not name its parent, so for a statement that was under way within a savepoint any later xid counts.
If the same server lives on into the next epoch, as under Patroni when its agent restarts, an old waiter may commit yet, and there is no proof.

**We guessed that no commit follows in a shutdown, and were wrong.** In 6 of 7 switchovers under Patroni an open writer got 40001, and in the three whose log we read one commit followed its abort.
It is the agent's own session, which drops its temporary function as it ends. So a commit with no marker, whose only records delete rows of `pg_proc` and `pg_depend`, no longer counts:
it has done nothing with any lock. The second look at the log that this takes is made only if such a commit is there. A session with temporary tables still counts, since the log does not tell its exit from a waiter's `DROP`.
Holdfast's own switchover waits for open transactions, and is not affected.

The search starts where the transaction last heard from its backend, which for an idle one is far back. Describing records goes at about 55 MB/s. We looked for an exact shortcut:

| Shortcut | Result |
|---|---|
| Ask the new primary for the xid's status | Only argued. It says "aborted" both for a logged abort and for a transaction that the crash cut off |
| Start at a snapshot, or a record of running transactions, that lists the xid | Only argued. A transaction is still listed for a moment after its abort is logged, so the search could start too late |
| **Count the aborts first, and describe only the last 256 kB if there is none** | 17 MB in 30 ms, against 320 to 390 ms |

A long search with aborts in it still goes at the slow rate. It runs apart from the markers' and is given up after 2 s, which costs that replay.

**In the proxy.** The search needs the xid. We meant to ask for it after the first write, if it had one by then. But a large result is passed on before its statement ends, and in the simple protocol a question behind the Query needs a Sync
and so a packet of its own. It is asked ahead of the first write, which assigns one. Only after a bare `LOCK` or `NOTIFY` is it put off, since a query would take the snapshot and so make a later `SET TRANSACTION` fail.
A `NOTIFY` holds no lock, and needs no proof. A `LOCK` gets [the proof that nothing at all was committed since](write-footing.md), in which the commits of the 25 ms before it can count too.

The same proof ends replays on a live primary, for a transaction that has been answered for a write. Its locks were freed the moment that its connection broke. Of about 435 cuts at every message of a commit, 40 now end in 40001, against 26 when the primary dies.

Counting any later xid for a statement within a savepoint was too much at first: psql, DBD::Pg and Rails lost their replays in our own driver test, because another client had rolled back. It now counts only if the client
has been answered for a write since that savepoint.

That still cost the drill's `orm` mix 2 of 145 and 2 of 60 open transactions, since one in ten of its savepoints is rolled back. The doubt is about an error that was lost with the connection, and a backend sends an error before it rolls anything back.
So there is none if the backend was [killed, or said that its server was ending](advisory-locks.md#why-unproven-ends-are-off), and had sent no error. After a silent host, or a reset from another host, any later xid still counts.

A replay sends its requests without waiting for their replies, unless the first run had an error. In the simulation 60 requests catch up within 20 turns, where each needs one by itself.

## What it costs

Failovers of PostgreSQL 18 with three proxies and 1,600 transactions a second, each open for 10 ms, so that 20 to 60 questions were put to the log. The machine was shared, with twice as much load as cores.

| | How long other work waited at the gate |
|---|---|
| All proxies answer, 6 failovers | 13, 30, 31, 36, 52, 53 ms |
| The same, before the scanner was made ready while the epoch opens | 18, 20, 24, 38, 76, 89 ms |
| One proxy is frozen, 6 failovers | 250 ms each time |

That wait includes the search, whose first run took 5 to 25 ms, and 10 to 46 ms before that change. Six runs each do not prove the gain.
`BenchmarkSearch` shows what the question of locks adds to a search for markers, over two runs on PostgreSQL 15 and 18:

| Log | Markers | Markers and 400 holders |
|---|---|---|
| 0.7 MB, 2,000 commits | 14 to 18 ms | 15 to 19 ms |
| 17 MB, 50,000 commits | 255 to 309 ms | 323 to 390 ms |

Once the gate is lifted, it costs a frontier request one uncontended lock. [The seal](sequence-seal.md) comes just before it.

## The same program, another deadlock

Looking for the rest of this kind, we ran `pgbench -M prepared` with 40 clients on 10 backends, and no fault. It failed
with 53300: ten clients held the backends in open transactions while the thread was blocked preparing for the eleventh. Our tests
had never given prepared mode more clients than backends.

Keeping one backend free for such requests would cost a share of the budget all the time, and do nothing on a share of one.
Answering from a list of statements known to parse fails on a script's first use. So when a pool has not moved for 100 ms, the proxy
answers a lone Parse itself if it understands the text. The price is that a wrong column is reported one request later, in a state
where the client was heading for an error anyway. 900 clients on 50 backends now finish.

That test had no other traffic. The last backend is kept from a shape that holds the rest, so a single other client kept the pool moving while the Parse stood still: with 64 clients
on 30 backends, pgbench waited 100 s for 53300. Now it is enough that the Parse's own queue has not moved. Each such Parse still costs its thread up to 100 ms.
