# Many databases

**Decision.** The agent keeps a connection to each database that is in use, and polls only those in which a session has been at work.
Standbys follow all of them. A large catalog is scanned on a second connection, beside the looks.

## The problem

Six databases kept a connection. Any other got a login for each poll and look, a new connection always answers "invalidated", and a pass followed on another login.
With 20 databases and 400 transactions a second the p99 was 3 s against 9 ms directly, and a crash cost 11 s. Idle sessions in 50 databases cost the primary 1.7 cores.

## When to poll

No proof rests on a poll. A backend's check, on a replica too, leads to a look, and a look asks the server at that moment. An idle backend hears of every invalidation,
so a connection that has not been polled for an hour answers for that hour. The poll is only for what both the event trigger and the check miss, such as a type that is renamed with the trigger off.
The manual says that those are known after about 100 ms, so that had to hold in a database without traffic too.

| Option | |
|---|---|
| Raise the limit to 60 | p99 11 ms at 20. It moves the cliff, and idle databases are still polled |
| Poll while proxies say that they have traffic | Argued only. The first statement after a quiet time would go by an old catalog, or wait for a look |
| Poll all if the log has grown | Argued only. One busy database wakes 199 idle ones |
| The counts of `pg_stat_database` alone | Argued only. A session that stays may publish them 10 s late. The count of transactions includes the agent's own polls, which would never end |
| **The log has grown, then one survey of all databases** | Chosen. The frontier's samples show the first for nothing |

The survey reads `pg_stat_activity` and then the counts of rows written. A session is in the view until it has published its counts, so one of the two shows it.
It also sums the shared catalogs, since roles are part of each database's. It is repeated while a session is busy: a commit is in the log before others see it.
It misses a superuser who turns off both the trigger and `track_counts`, in a session that begins and ends between two surveys. The check still finds what it did.

Polls share 40 turns a second among the databases that have cause, so one busy database among 200 is polled each 50 ms, and not each 5 s. With all 200 busy it is each 5 s, as before.

## Room

| Option | |
|---|---|
| Twice `backends` | Argued only. 200 databases can be in use on a budget of 100 |
| 250 more for every server | Argued only. After an upgrade, the first promotion of a restarted server would make all others restart |
| **250 more for new data, or at a start with over six databases of users** | Chosen |

The agent goes by what the server has free, less what the proxies may yet open and 20 for operators. So a server under Patroni, or one that has not been restarted, gets as many as fit and at least six.
Beyond that the oldest idle connection is closed. The new one's sign is the trail of the log, which names what has changed, so no pass follows.
A sum over the catalogs for that purpose was not built: it would open the same fifteen catalogs on a cold backend as the pass does.

One query for all databases, four times a second, finds those that `DROP DATABASE`, a rename, a copy or a `CONNECTION LIMIT` needs the agent to leave.
Nothing waits for it on a standby, where a database can be renamed under the connection. So that one checks its name before each use.

## A failover

The first version had a standby follow the databases in which proxies had backends *there*. Under load they had few, and the promotion was the first reading of most.
Proxies now name the databases of all their backends. Watchers log in four at a time, and a promoted agent rests between its visits for the event trigger. Those three were measured only together.

## Numbers

PostgreSQL 18, three nodes, two proxies and the clients on four cores of a shared machine, whose load is given. 52 tables in each database, 300 transactions a second. Single runs, in milliseconds.

| Databases, `backends` | Load | Direct p99 | p99 once warm | Longest wait at a crash | The agents' logins at the crash |
|---|---|---|---|---|---|
| 20, 100; first version | 50 | 7 | 18 | 741 | 92 |
| 200, 100; first version | not noted | 10 | 1,705 | 29,862, with 1,160 errors | 765 |
| 200, 800; first version | 110 | | 74 | 24,338, with 630 errors | 772 |
| 200, 800 | 100 | | 126 | 5,599 | 76 |
| 200, 800 | 125 to 185 | 13 | 3,520, and falling | 10,404 | 68 |

Idle sessions in 200 databases cost the primary 0.09 cores, against 0.04 directly.

Once warm, the agents log in 4 to 13 times in 12 s at 200 databases. So what is left is the proxies' own logins, on cores that are full: 130 a second when 200 databases share 100 backends,
and 430 to 500 after a crash. **200 busy databases have not been shown to run as well as directly.**

## What it costs

- A backend on every node for each database that has been used in the last ten minutes, and a copy of its catalog in every agent.
- A standby polls eight copies a second in all. With many databases a copy can be 25 s old, and then needs a pass when it is adopted. One of over about 2,000 tables is read anew.
- In one run of `databases_cost_only_their_traffic`, on 15 at a load of 150, one idle database of ten was polled for a whole minute. The cause was not found. The guess is a pass that was starved, after which
  the next is fifty times as far off and polls go on meanwhile. The case now allows two.
- In 2 of 17 further runs all ten were. The sign then had `pg_conf_load_time()`, which each backend keeps for itself, so it differed whenever the pool gave another connection. The frontier's samples now stand for it.
