# Replays must get their locks back first

## The problem

A test of `pgbench -M prepared` across a failover hung until CI's 60-minute limit. In a loop it hung in about 10 of 110 runs.
We first suspected the test's own clean-up, since the only stack that we had was in it. The console of a hung proxy showed
otherwise: three sessions idle in a transaction, four active, and no queue.

On the old primary, session X held a row and Y was waiting for it. On the new one both ran at once. Y had less to replay, so it
took the row, and X's replay waited for Y. That would be harmless, had one thread not been driving both: pgbench was blocked in
`PQprepare` for X, which directly can never wait, and so it never read Y's answer. PostgreSQL sees no deadlock in that. An old
application with two connections on one thread is in the same position.

There were two faults. The order of locks changed, and a replay that was running on a server had no deadline, against P7.

## Options

| Option | Result |
|---|---|
| A deadline alone | Ends the hang, but after 9.5 s and with 40001, in a failover that otherwise costs 0.3 s |
| A short `lock_timeout` in replays | Not built. It turns ordinary brief waits on a hot row into errors, and changes what the replayed statements would do |
| Roll Y back when X is stuck | Not built. Y's client may already have been told that it has the row, so the two only change places |
| Replays first, and the deadline | 100 of 100 runs passed, none slower than 13.2 s against a usual 10 s on loaded cores |

## The choice

Whatever the interrupted transactions had been answered, they held together on the old primary. So those parts cannot block each
other, and only statements that had not been answered can get in the way. After a failover a proxy holds back writes inside
blocks until its replays have caught up. Autocommit statements and reads go on, since they need no further move by their client.

One slow replay must not hold everyone, so each gets 100 ms once it runs, and all together 300 ms. Proxies do not wait for each
other: that would put the slowest proxy on everyone's path. Past those limits, or across proxies, the order can still change, and
the deadline ends it. The deadline counts only while the client waits, so a long transaction whose client is idle may take its time.

## The same program, another deadlock

Looking for the rest of this kind, we ran `pgbench -M prepared` with 40 clients on 10 backends, and no fault. It failed
with 53300: ten clients held the backends in open transactions while the thread was blocked preparing for the eleventh. Our tests
had never given prepared mode more clients than backends.

Keeping one backend free for such requests would cost a share of the budget all the time, and do nothing on a share of one.
Answering from a list of statements known to parse fails on a script's first use. So when a pool has not moved for 100 ms, the proxy
answers a lone Parse itself if it understands the text. The price is that a wrong column is reported one request later, in a state
where the client was heading for an error anyway. 900 clients on 50 backends now finish.
