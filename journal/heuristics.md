# Heuristics and their constants

The manual had grown to 66,000 words, half of them in table cells. It gave each algorithm with its thresholds, where a reader wanted the effect and the remedy.
It now gives those, on a page for each task. Deleting the algorithms would have lost the only place in which several of them are told from end to end, so they are here,
as they stood at 10bb769e. This file is not kept up to date: the code has today's values.

## The cluster

### Promotion

A commit waits until a majority of the nodes has it. To replace the primary, an agent claims the next
*epoch*, and has enough standbys detach and promise to refuse older epochs that the old primary can
never reach a majority again. They begin to detach while the claim is being stored. It promotes the most advanced of them. The epoch opens once a commit on
the new quorum has succeeded and the old primary's lease has been given up or has run out.

A proxy sends a request only while that lease is live. Its clock can stop with its host, so it also sends a *round* to the standbys' agents, with all the requests of that moment.
Their replies leave once those agents and the primary make a majority that has promised no later epoch. If too few answer in 20 ms, the primary's agent vouches for them after its next heartbeat.
The log takes a round's place when the quorum gets a part of it that only the primary had as the request arrived. So a single write needs none if it commits, and beside enough writes neither does a read on a replica. Otherwise that shares the round of its frontier request.

A server always restarts as a standby, and
neither acknowledges nor serves reads until it is known to be on the current history.

PostgreSQL's quorum counts connections. So each standby streams through a replication slot of its own,
which the primary gives to one connection at a time. Every server has the slots before it is promoted.
The postmaster's parent is a gate on its log, which keeps a cancel from ending a commit's wait, and a standby's old connection from counting beside its new one.

The agents carry what the log does not: `ALTER SYSTEM`, and how far the archive is whole.
`ALTER SYSTEM` is held on the primary until a quorum has stored it and no voter refuses it, and an election hands the newest that any voter has to its winner.
A standby whose settings differ from the primary's serves no reads, and one that is delayed also gives up its vote.

The voters all stand in one region, and each region embeds its own etcd. A planned move is an election among the old voters that a far node wins. A takeover outranks any epoch of the old home.

The primary names a successor. If that is a little behind in an election, it streams what it lacks from the most advanced voter and votes again, so
it nearly always wins. Each proxy keeps as many backends there as its work needs on the primary, as far as its share has room or the other replicas can spare them.
They serve reads meanwhile, though more than the successor's even part only while no other backend is idle.
When idle, they parse and plan a sample of the primary's statements for each table, without running it, which fills their catalog caches.

Proxies keep their backends on the standbys through a promotion, and the reads that were on them start over. The winner's take the first writes,
and another standby's are used again once the new primary lists it. Proxies hear of the winner as soon as it is promoted,
and send it their logins and first requests while the epoch opens. Both sides log the timeline.

Requests that have waited resume oldest first. For 3 s, a client that sends its next request as soon as it is answered keeps
most of its place in the primary's queue, since that request has probably been waiting too.

### Failover

Each primary has an *epoch*, which is also its PostgreSQL timeline. To replace a primary, the standbys' agents claim the
next epoch in etcd, detach their servers, promote the one with the longest log, and commit once on the new quorum. The
epoch opens to clients when the old primary's lease has ended too.

| What happens to the primary | The agents begin | The epoch can open |
|---|---|---|
| Its server crashes | At once | At once, as its own agent has seen every process gone |
| Its agent and its server both die, so that their ports refuse connections | After 0.1 s | After `agent.lease` (0.3 s) |
| Its host freezes, loses power or is cut off, or its agent alone stops answering | After `agent.failure_timeout` (1 s) | At once |
| Its agent does not come back from SIGUSR2 | After 5 s, or `failure_timeout` if that is longer | At once |
| Its server alone stops answering | After 1 s. It is waited for while the other nodes or etcd could not elect a primary | At once |
| Its log's disk stalls, or its log reaches too few standbys | After 3 s with no progress, if a majority of the nodes are standbys whose own disks work | After the lease at the latest |
| Its disk or its replication is slow, or its link flaps | After a little over 1 s, if a standby would do better | After the lease at the latest |
| A disk with only its tables stalls, or the one with `agent.dir`, which is reported as such a disk | After 30 s, on the same condition. A standby whose tables have stalled for 3 s serves no reads and is passed over in elections. A winner whose promotion hangs so gives up after 3 s | After the lease at the latest |

The waits for a server, a log and a disk grow in proportion to a `failure_timeout` above 1 s. A shorter one leaves them as they are.
The promotion itself comes on top; performance.md has the waits that clients see. A primary that is
silent for longer than its lease, but not for long enough to be replaced, costs clients that pause and nothing else. With round trips
above 30 ms between nodes, raise both settings on every node.

On a steady network, `failure_timeout = "300ms"` ends the wait for a dead host 0.7 s sooner. Any pause of the primary's host or link of 0.25 s can then cost a failover, as in a live migration
or when a container reaches its CPU limit. Set it on every node.

These make a failover slower or impossible. `holdfast status` shows each beside the node, as it does other obstacles:

- **A standby with much log still to replay.** It must replay all of it first. Queries on a standby hold replay back for 1 s
  at most, and a promotion ends them. If writers outrun replay by more than a second, the primary's agent raises
  `commit_delay`, up to 100 ms, until replay keeps up. That does not slow a single large statement. To let the backlog grow
  instead, run `ALTER SYSTEM SET commit_delay = 0`.
- **Too few standbys that have caught up.** One that has restarted does not count in full until it has. If too few count,
  the agents wait for one node more than a majority: in a cluster of three, for all three.
- **etcd without its quorum.** Traffic goes on, and agents can restart, but no server can rejoin and no epoch can be claimed.

### CPU priority

So that a busy server is not taken for a dead one, the agent runs ahead of the clients' backends. So do the backends that it watches and promotes the server with, the postmaster, the gate, replication and the WAL writer.
A new process gets its priority within 0.2 s. Under Patroni the agent changes only its own.

| The agent runs | Those have nice | Other backends, autovacuum and copies of the database |
|---|---|---|
| From the systemd unit, or with `CAP_SYS_NICE`, as root has | -15 | 0 |
| As the server's user without that, as in a container | 0 | 10 |
| As root in a container without `CAP_SYS_NICE` | 0 | 0, and the agent logs a warning |

If you start an agent from a shell, use `setsid` and allow it `ulimit -e 40`. Where `kernel.sched_autogroup_enabled` is on, it otherwise shares its part of the CPU with the shell's other programs,
and the kernel lets it lower only ten backends a second. Those that wait for that stay off one core.

### The successor

The primary's agent names one standby as its *successor*, and `holdfast status` shows it (`successor` in the JSON). Proxies keep backends open there, within
`backends`, so that a new primary need not start with a storm of logins. Expect that standby to have more connections than the others.

| | |
|---|---|
| Who it is | A voter that has caught up, is not delayed and has the primary's settings. One that could be promoted comes first, then one that is not slow, then the highest priority, then one outside the primary's zone, and then one that has run for a minute, or else the longest |
| When it changes | When it stops being such a standby, or is promoted |
| In an election | It wins a tie. If it lacks up to 8 MB of the longest log, it gets 0.2 s to fetch that from the other standby. Otherwise the longest log wins |

Under Patroni there is no successor.

### Switchover

```console
$ holdfast switchover --to db2
db2 is the primary in place of db1, in epoch 4. The change took 92ms.
```

Proxies hold new transactions back, the running ones finish, and the primary steps down. If a transaction runs on for more
than 0.15 s, traffic is let through again for 0.5 s. Further attempts hold it for 0.3 s, except the third, which may hold it for 4 s. Its first half lets single statements through every 60 ms, since a block may be waiting for its application's second connection. That attempt is made again once no transaction has run for 4 s. After `--timeout` (30 s) the
command fails and nothing has changed. Without `--to`, the successor is chosen, or another standby if it is slow to catch up.

It is refused unless the standbys could elect a primary by themselves: in a cluster of three, both must be up, with room in `agent.dir`. They and etcd are asked again just before the primary steps down. A session
that has been pinned for under 2 s may go on, and is waited for during the first 4 s. Other pinned sessions fare as in a failover.
A request that only waits for a session advisory lock holds nothing up, and waits again on the new primary.

### Unlogged tables

[Their own note](unlogged-tables.md) has the rules. A switchover is refused above 2 GB. The shutdown may take a minute, and once its checkpoint is written the standbys and the archive get 2 s more if a successor is waiting.
A copy is given up after 10 s of silence, three times. A stop that was in vain is tried again after 5 s, doubling up to 10 minutes.

### Could a standby be promoted?

Every 5 s each standby's agent tries what a promotion needs: a new login and a replication connection, signals to the server, the contrib modules, the replication slots,
the settings files, the WAL summarizer, and a write to the log's disk, with room for three segments. `holdfast status` gives the answer under `PROMOTABLE`
(`promotable` and `obstacle` in its JSON), as do the status page and the metrics. A node also counts as not promotable while it has no vote, is catching up, has over 256 MB to replay, or has a stalled disk under its tables.
The answer bears on who is named successor, but an election still goes by the longest log. Under Patroni there is no such check.

A promotion does not depend on the server's log, or on the defaults of a role or a database. The agent also gets around these:

| What has happened | What the agent does |
|---|---|
| `max_connections` is used up | Promotes through sessions that it keeps open. The standby shows as not promotable, since the proxies could not log in |
| The data directory's `postgresql.conf` has a syntax error or an unknown name | Gives the server what that file last said while it was sound, until it is corrected. The server cannot restart meanwhile |
| `holdfast_agent` is given `NOLOGIN`, an expiry or another name, or the database `postgres` is closed, renamed or dropped | Undoes it, or creates an empty `postgres` |

Leave that role's password and `SUPERUSER` alone, since the agent cannot restore them, and give no other role its name. It has a privilege on the tablespace `pg_global`, so that PostgreSQL refuses to drop it.

A transaction that dies with the primary leaves its table locks on the other standbys until the new primary has told them, which it does at once.
While an older prepared transaction is open, PostgreSQL keeps those locks. Such a standby serves no reads until they are gone, and `holdfast status` says so.

### How nodes heal

A server always starts as a standby that follows nobody, and its agent compares its log with the primary's history.

| The agent finds | It does |
|---|---|
| A log that the primary's continues | Follows the primary |
| A log that has diverged, as an old primary's often has | Rewinds; if the log that this needs is gone, copies what differs. The diverged log stays in `pg_wal/holdfast_diverged` until the next such time, or until you delete it |
| A log older than the primary keeps (`wal_keep_size`), data that fails to start three times, a tablespace whose disk is old or empty, or a log whose disk is older than the tables' | Copies what differs |
| A former primary whose log has not diverged | Compares its files' sizes with a peer's before it follows, since PostgreSQL makes files ahead of their log. It rewinds if they may differ, as they often may under load. Until then it votes, but wins only if no other node can fetch its log |
| A former primary's tables with changes that its log has lost | Copies what differs, unless those changes have survived. It votes meanwhile, and another node is promoted. To find such changes, the agent reads the last 2 GiB of table files to have changed, and all that changed after the log |
| A log that copies a database's files and then changes the original, with no restartpoint since | Copies what differs, since PostgreSQL would replay the copy from the later files. This takes a crash just after `STRATEGY FILE_COPY` or `ALTER DATABASE ... SET TABLESPACE` |
| A server that neither replays nor streams for 30 s | Restarts it, and the second time copies what differs |
| An empty data directory | Copies the database. An empty `pg_wal` that is a link or a mount point stays. A tablespace's directory must be empty or this node's own |
| A full disk, a port in use, a wrong setting or a missing directory for a new tablespace | Keeps the data, and tries again every few seconds |
| Another cluster's database, or files that are no database | Touches nothing, and says so |
| The `agent.dir` of a cluster that was founded separately, as for a rehearsal | Takes no part, and says so. Empty it. A proxy follows the one that its credential names |
| A database that somebody promoted by hand, or restored from a backup and started | Counts it as a lost disk, and copies what differs |
| Any other that somebody ran as a primary, without the agent | Touches nothing, gives no vote, and says so. Empty it, or found a new cluster on it |
| etcd data that is old, damaged or missing | Leaves etcd and joins it as a new member |
| A disk and a configuration file from before the cluster grew | Stops serving as soon as a later member reaches it, and says so. Until then nothing tells it that it is not alone, so empty such a node before you start it |

A node gives up its data only once the primary knows that a majority without it has flushed all that it may hold. Until then it keeps the data, and `holdfast status` says why.
So of three nodes one is rebuilt at a time. If no such majority can be had, as with one damaged standby of two nodes or two of three, commits wait until you mend the cause or empty a data directory.
There are two exceptions. A new primary may be unable to open without a standby whose log has diverged or is too old: as few of those are rebuilt as it needs.
And standbys that cannot replay a copy of a database's files are rebuilt from the primary after two failure timeouts. Until then they vote for any node that has all of their log.
Each first copies its old database to `holdfast.kept` on the same disks, and goes back to that if the rebuild is interrupted. Without room for the copy, the cluster waits until you make room, bring another node back or empty that data directory.
Of three nodes, one that is neither the old primary nor the new does without the copy if it has no room.

The data directory, `pg_wal` and each tablespace have an empty directory `holdfast.stamp.NODE`, whose time the agent renews. A server with tablespaces does so too, unless it is a standby on which you set `archive_cleanup_command`. Keep that time when you move one, as `cp -a` does. If you take snapshots of several volumes, take them at one moment. A former primary whose `pg_wal` alone comes back old is put right by a peer. If its tables show the loss and no other node can be promoted, nothing is served: `holdfast status` names the file, and what to delete to accept damaged tables. Nodes cannot share a tablespace's directory. So where two see the same mounts, as under `holdfast up`, a proxy refuses `CREATE TABLESPACE` with 0A000. The primary's `pg_tblspc` is then read-only while it is empty, so that the statement fails on a direct connection too; a base backup has it so as well.
Separate hosts can share one too, as on a network file system. So a standby's agent holds its replay at each new tablespace for a look at the directory, and stops the standby if that has files or the primary sees it. Give the node an empty directory of its own there, and it goes on.
If the agent is down, replay waits for it. A directory that comes to be shared later stops the standby too. Then empty its data directory as well, and check the primary's tables there.

A rewind or a copy reads from a standby that has caught up, and from the successor only if no other will do. The primary is the source of last resort.
Both keep group access to the data directory, and leave alone whatever at its top or in `pg_wal` is not PostgreSQL's data: server logs, `postgresql.conf`, keys, and also an extension's own directory.
A node takes on its source's `data_checksums`, and copies what differs if that changes it.

| Way | It fetches | Its time grows with |
|---|---|---|
| Rewind | The pages that the lost log changed, the log since the fork, and what files have grown by | The log since the last checkpoint that the node and its source have both written out, which it replays. A lower `checkpoint_timeout` shortens that |
| Copy what differs | The pages that differ, and the log meanwhile. Without data checksums that can be most of an old primary's | The database, which both hosts read. It needs no extra space |

The agent's log gives the source, the bytes and the time of each step.

A rebuild that is interrupted, by a failover or the loss of its source, agent or host, goes on from the data it has, unless the old database was kept. The node neither votes nor serves until it has finished.

| Interrupted in | It goes on by |
|---|---|
| A rewind, or the replay after it | Rewinding again, unless the epoch that it was to follow never opened |
| The replay after a copy | Replaying on, unless the failover lost something that it had copied |
| A copy, or any other case | Copying what differs |

| Role in `holdfast status` | Meaning |
|---|---|
| `primary`, `standby` | Well |
| `starting`, `detached`, `promoting` | The server is starting, waits for a primary to follow, or is becoming one |
| `empty`, `rebuilding` | It has no database yet, or is being rewound or copied |
| `catching up` | It follows and acknowledges, but serves no reads yet |
| `joining`, `leaving` | It is entering or leaving the quorum |
| `delayed` | Its replay is delayed or paused, and it has no vote |
| `down`, `unknown` | The primary cannot hear its agent, or there is no primary to ask |

### The gate on the server's log

The postmaster's parent is a small process, `holdfast-gate`. A seccomp filter makes each of the server's writes to standard error wait for it, and it holds four kinds back:

| A process that | Goes on once |
|---|---|
| Is cancelled or terminated while its commit waits for the standbys | The quorum has that commit, or a shutdown has ended the other sessions and the gate has closed its connection. So nobody sees it before then, and the signal seems to do nothing while the standbys are down. `pg_stat_activity` shows no wait event meanwhile |
| Begins to stream to a standby that has reconnected | That standby's former WAL sender has gone. After 50 ms it is terminated, and the standby tries again |
| Makes a logical slot or begins to stream from one, while the server has failover slots | The agent has seen that the quorum has the log so far |
| Is a subscription's worker, and starts on a server that has just been promoted | The barrier has committed, and a move's far winner has opened its epoch |

It terminates any other WAL sender that has a standby's `application_name`, and a subscription's worker that starts without waiting for the standbys. It also notes each truncation by `VACUUM` in the data directory, so that a `pg_wal` that comes back without it is found out.
The gate needs no agent for the first two, and runs until its server stops. If it is killed the postmaster dies too, and if a signal stops it the agent wakes it.
A log line takes about 60 µs, so a server on three cores logs at most 30,000 a second. Work that logs nothing is no slower.
The server's programs, such as `archive_command`, cannot gain privileges through `sudo` or setuid, as under the systemd unit.

The log's format, language and prefix are yours, as is the logging collector. These are not:

| Setting | Must be |
|---|---|
| `log_min_messages` | `warning` or lower |
| `log_destination` | A list with `stderr`, `csvlog` or `jsonlog`. Beside `syslog` alone, the lines also go to `server.log` or the collector |
| `log_replication_commands`, `update_process_title` | `on` |

The agent overrides another value when it starts the server, and undoes an `ALTER SYSTEM`. `holdfast check` reports one that a role's or database's default, or a reload, has brought in.

The gate takes Linux 5.8, seccomp's user notifications, and the right to read its children's memory, which `kernel.yama.ptrace_scope` above 1 denies. Without those the server runs all the same, and `holdfast status` and `holdfast check` warn of it.
While it is the primary, the proxies hold each of its replies until the quorum has the log, so transactions take about three times as long. The same goes for a server that an earlier release has started. Patroni's servers have no gate.

### Replication slots

Every server has a physical slot, `holdfast_standby_NAME_HASH`, for each other member. A slot takes one connection at a time, so a standby that
reconnects cannot count twice towards the quorum. It waits for its old connection to end, which takes 5 s at most.
That connection still counts for a moment after it has freed the slot, and the gate keeps the new one back for that long. With four nodes or more, a proxy also acknowledges a commit only once the agent has counted the standbys by name, which adds a round trip to the agent.
The primary keeps the log that its quorum lacks, up to `max_slot_wal_keep_size` (64 GB), through the slots of the standbys that are furthest ahead. The others keep little:

| A slot whose standby | Its server's agent |
|---|---|
| Has disconnected | Replaces it within about 0.2 s by an unused one, which holds back neither log nor vacuum |
| Is more than `wal_keep_size` plus `max_wal_size` behind the quorum | Disconnects the standby, runs a checkpoint and replaces the slot. The standby is then rebuilt |
| Is no longer a member | Drops it |

Apart from `holdfast_archive`, slots with other names are yours.
The agent adds `max_wal_senders` to your `max_replication_slots` at each start, so its own take none of your room.

A failover slot follows the primary. Any other logical slot does not follow a failover or switchover, since its consumer may have been sent commits that are lost. The consumer is told that its slot does not exist, and must start from a new copy of the data.

| A logical slot on | Is dropped |
|---|---|
| A standby | When that node is promoted or rewound. If the primary has a slot of the same name, also when another node takes over |
| The primary | Once another node has taken over. While it is in use there, it counts as a standby's. It stays if the same node wins again with its own log, as after a planned stop of the whole cluster. After a loss of power it wins again only if `pg_wal` and all tables are on one file system |

### Logical subscriptions

A subscription confirms rows to its publisher without waiting for the standbys, unless its own `synchronous_commit` is `on` or `remote_apply`. So Holdfast sets that option to `on`.
Each applied transaction then waits for the quorum, as any other does, and the subscription goes on after a failover by itself.

| `CREATE` or `ALTER SUBSCRIPTION` | The option is `on` |
|---|---|
| Through a proxy | From the start: the proxy changes the statement |
| On a direct connection, or within a function or `DO` | From the start: the event trigger sets it. Without that, within about 50 ms |
| Before adoption | From the adoption |

A subscription gives up on a silent publisher after `wal_receiver_timeout`, and a publishing cluster on a silent subscriber after `wal_sender_timeout`. Both are 60 s unless `agent.settings` has another. Standbys always use 10 s and 5 s.

The gate lets no signal end a worker's wait for the standbys. Where there is none, as under Patroni, the worker has then committed on the primary alone, and the agent keeps the publisher from hearing of that:

| The worker is | The agent | Not covered |
|---|---|---|
| Terminated | Lets a new worker start only once the standbys have the log. It keeps two sessions for each enabled subscription, named `holdfast turnstile`, of which one always waits for a lock. Each table's first copy takes about 70 ms longer, and an `ALTER SUBSCRIPTION` 40 ms, or more in proportion beyond four subscriptions | While the agent restarts. A minor release whose workers do not lock their subscription |
| Cancelled, or its postmaster dies | Under Patroni, keeps both from ending the wait. After 40 ms it also keeps the process stopped until the standbys answer | A worker that has started while the agent is down, or in a subscription's first 0.1 s, until the agent sees it. A postmaster's death while the agent is down |

A proxy passes neither signal to a worker. For more than four subscriptions, raise `max_logical_replication_workers` in `agent.settings`: the agent then adds four to `max_connections` for each further worker. If you raise it elsewhere, add those yourself.

If the primary is lost in the few milliseconds in which a table's first synchronisation ends, the table's slot on the publisher is gone. The new primary's agent has its server log in there as a worker would, through the contrib module `dblink`, and replaces it with a copy of the subscription's slot. That takes two free slots for a moment.
If the subscription may have passed over rows of that table, the agent has PostgreSQL copy it again, with or without a failover. It deletes the rows that the table's workers wrote, which it finds in the log with the contrib module `pg_walinspect`.
The table lacks them until the new copy commits. Other rows stay, and no foreign key acts. A copied row that has since been updated or rewritten on the subscriber stays too, and is a duplicate key for the new copy until you delete it.

The agent changes nothing, and logs why, if the table:

- has a trigger or a rule that fires on a replica
- has other rows and no unique index
- is no longer published, or not with all kinds of change and all of its columns
- was copied so long ago that the server no longer has that log

PostgreSQL then asks for the slot for ever, as it does after a crash, and `holdfast check` names the table.
Take it out of the publication, empty it on the subscriber and put it back, with `ALTER SUBSCRIPTION ... REFRESH PUBLICATION` after both changes.
A subscription that `disable_on_error` has stopped is mended when you enable it, and may have to be enabled once more.

### A slow primary

The primary's agent times three kinds of wait. The failover's reason in `holdfast status` names the one that was slow.

| Reason | A wait is slow from | |
|---|---|---|
| `the disk of NAME is slow` | About 0.3 s | One write or sync of the WAL |
| `replication from NAME is slow` | `agent.lease` (0.3 s) | From its own flush until the quorum's |
| `the network of NAME is slow` | `agent.lease` | Without a quorum's answer to its heartbeats |

It hands over after two slow waits or more, within 2 s of each other, that add up to 1 s. Waits of under 0.5 s are borne for up to 2.5 s, and a `failure_timeout` above 1 s stretches both figures.
A single pause is a stall, which gets 3 s. After a slow wait for the network, the next silence gets only the rest of `failure_timeout`.
A handover is a failover: open transactions are replayed, and some get 40001.

It stays the primary in these cases:

| | |
|---|---|
| It is busy | In a third of the time waited, a checkpoint was syncing, the WAL's block device did 100 requests or 4 MB a second, or the processes that write or send the WAL were running or waiting for a core |
| The WAL is moving fast | At 2 MB a second, and at half of the highest rate of this epoch. Also while commits are slowed for the standbys' replay |
| Nobody would do better | The successor, and a majority of all voters without the primary, must stream and have shown a disk five times as quick as those waits, for the last 4 s |
| The last handover did not help | No commit has been quick since |
| There were two in a row | The third waits until the epoch is 30 s old, and each further one twice as long, up to 32 min |

### A standby with a slow disk

A node whose writes seem late tests the disk of its WAL with an `fsync` of its own. If those take over 0.1 s for a second, `holdfast status` says so and another standby becomes the successor and leads the embedded etcd.
An election passes such a node over, unless no other has the settings or the logical slots. Its replay lags, so reads avoid it too.

With three nodes, a commit after a crash needs that standby until the old primary is back. Use five to be free of one slow node and one dead one.

### A standby that is short of CPU

Each agent reads its host's steal time, averaged over about 10 s. A standby that loses a fifth of the CPU time that it wants, and over twice as much as another, stops being the successor, whatever its priority.
It can be named again below 15%. A host that is nearly idle shows little steal, however crowded its hypervisor is. A primary does not hand over for steal.

### A replica that a proxy cannot reach

When a replica owes a reply and has sent nothing for 0.25 s, the proxy opens and closes a TCP connection to it, and again each second. `log_connections` shows those.
If the host does not answer within 0.55 s while the primary does, its reads run elsewhere and the proxy logs a warning. It is used again after it has answered for 2 s.

### A proxy whose link flaps

Its own clients wait for the link. The limit of 10 s takes a link that is down for a third of the time or more for one outage.

Connections within the cluster repeat a lost packet every 0.2 s at first, and from Linux 6.15 on at least once a second. The agent sets that on PostgreSQL's listening sockets too, so on such a kernel
a direct connection that acknowledges nothing for about 15 s is closed. For that the agent needs the right to trace its server, and it logs a line if it lacks that.

### What clients wait

The longest wait in seconds, in three runs each, with PostgreSQL 18 as 1+2. The whole drill had three cores of a busy machine, on which a plain crash cost 0.4 to 0.7 s.

    sudo holdfast drill --engine postgres --sessions 200 --backends 60 --rate 300 --calm 5s --rounds 3 --faults NAME,crash-primary

| Fault | | |
|---|---|---|
| `slow-primary-disk` | 2.0, 2.2, 2.3 | |
| `slow-replication` | 1.8, 2.1, 4.8 | A first wait that is long gets a stall's 3 s |
| `flap-primary` | 1.7, 2.0, 2.6 | |
| `hide-replica`, `flap-replica` | 0.8 each time | |
| `crash-beside-slow-disk` | 1.6, 2.0, 5.8 | Until the old primary is back, the quorum needs the slow standby |

### An abandoned slot

On every release, a logical slot is invalidated once it keeps more log than `max_slot_wal_keep_size`, which is 64 GB. The agent lowers that for a moment, and logs it, if the slot would fill the disk first. That is when both hold:

- Less than a tenth of the disk is free, or less than twice `max_wal_size`.
- What the slot keeps beyond `wal_keep_size` and `max_wal_size` is more than is free.

A value from `ALTER SYSTEM` outranks the agent's, so set your own in `agent.settings`. Until it goes, the slot also keeps `VACUUM` from the system catalogs.

## Transactions and replays

### A transaction

| Step | What the proxy does |
|---|---|
| `BEGIN` | Answers it. The backend gets it with the first statement. An idle block that has only made settings gives its backend up when others need one, and is replayed at its next request. |
| Checkout | Sends the difference between the backend's settings and the session's ahead of the request, so that the request cannot run without them. A backend is first *scrubbed*, as by `DISCARD ALL`, if another session has had it run DDL, dynamic SQL, unknown C code, a function that changes a setting for the session, or anything that can pin. It keeps its statements unless it has spliced free text into SQL, or used objects that the catalog lacks. |
| Each statement | Looks up its effects, keeps its bytes, and keeps a 128-bit digest of whatever the client is given. It also keeps the rows that may show a generated value. |
| Commit | Sends a *marker* ahead of it, in the same packet: a transactional WAL message with the xid, a token that nobody can guess, and who the client is. An autocommit write gets one too, as does any call of a user's function on the primary. Deferred triggers are fired before it, unless they can defer more or the transaction has changed the schema. A statement that commits by itself has none, and the fleet holds replies while it runs. |
| After the commit | Reads back the settings and sequence values that may have changed, and checks what ties the session to the backend. |

When a backend's connection breaks, the primary's agent makes sure that the backend can never commit,
and looks for the marker in the surviving WAL.

| The transaction | The client gets |
|---|---|
| Committed | Its acknowledgement. |
| Did not commit | Nothing yet. The proxy runs the kept bytes again with the generated values that the client saw, compares the digests, and carries on. A difference gives 40001. |
| Cannot be judged | 08007. It is never run again. |

A block whose plain writes have matched no row counts as a read: it has no xid and no marker, and does not wait for the standbys.
A transaction that has written or locked anything is replayed only if nobody else can have had its locks:

| When | How that is known |
|---|---|
| Before the old primary ended | The surviving WAL has no abort of it that another commit follows. |
| Since | An epoch begins with the fleet's replays, and all other work but plain reads waits for them. It waits at most 250 ms for a silent proxy. For a busy one it waits until no replay has had its verdict, got a backend or caught up, and no lock holder or listener has made headway, for 1 s, and 5 s at most. Later replays get 40001. |
| Beside a slow replay | After about 100 ms, only work waits that names a table of a replay's, or one joined to that by a foreign key, or that may lock more than rows: DDL, `LOCK`, advisory locks, dynamic SQL, C code and pinned sessions. If none waits, the replay has 5 s. All work still waits for a replay that may itself lock more than rows or has no backend yet, and beside a proxy that is silent. |
| Past the proxies | Direct connections and background workers do not wait, and a subscription's do for up to 2 s, except under Patroni. The replays that are left get 40001 if one of those has committed to a table that an open transaction has used, or in a database where one has an advisory lock or has run `LOCK`. On the built-in database any change counts. |

So one that loses its backend while the primary lives on gets 40001. A replay that keeps its client waiting for 10 s does too, and so does a request under which two nodes have failed, unless their hosts were lost together.
One that its client has cancelled gets 57014.

A write whose rows are not fixed by its text and its reply also needs the WAL to show that no commit which it did not see changed the tables that it read.
A commit's record does not say where its transaction began, so each standby's agent notes its replay position and next xid a few times a second. A primary that has restarted has no such notes, and goes by any commit.
No write is replayed across a change to an object that it may use, or to a setting of the server's that bears on it.

While writers are queued, the next is sent behind a commit that is waiting for the standbys, which saves the backend a
round trip of idleness. This is not done if the commit may have a deferrable constraint or trigger to run, or leaves state in the session.

Under a flood of single writes the cluster changes its commit mode, and the proxy waits for the standbys in the backend's place:

| | What the proxy does |
|---|---|
| A commit that leaves nothing in the session | Its marker turns `synchronous_commit` off for that transaction. The backend is free when it answers, and the reply is held until the frontier shows it safe. |
| A commit that changes a setting, the schema or a pin, or acts outside the transaction | It waits on the server, which proves its own replies. |
| Single writes that are queued | They share a backend and a packet. |
| All else that the primary says | Rows, errors, notices and notifications are held likewise. A large result goes out 1 MiB for each wait. |
| A failover | A held commit is judged by its marker, as above. Any other held reply is dropped, and its transaction is replayed. |

A proxy whose lease has run out holds replies too, since the mode may have changed without its knowledge.

Markers have the prefix `holdfast`. A logical decoding consumer that asks for messages sees them, and
should drop that prefix. With wal2json, set `filter-msg-prefixes` to `holdfast`.

### Sequence values

PostgreSQL logs a sequence's advance, but waits for the standbys only at a commit. So before an open transaction is given rows after a draw,
the proxy reads how far the sequence has come, in the same packet. The reply goes out when one of these holds:

| | When | Cost |
|---|---|---|
| The quorum has the log of that time | A sequence's first draws, one that is seldom used, has little room left or that the role may not read, a bulk load, and all on the built-in database. Also where there is no reading: an error, a notice, each megabyte of a large result, a rollback, and a statement after its transaction's own DDL or beside a temporary table. And the first draws after a `setval`, a restart or any DDL. A write, a function or a view is taken to have drawn if such output comes ahead of its check | About as much as a commit |
| The value is within a *reservation* | A busy sequence | A commit by the agent about once a second. A failover skips the reservation's span: 64 to 65,536 values, a few seconds' use at most |

A reservation is a range of values: a *floor*, which the sequence has reached, and a span from there. The floor is moved when half of the span is used.
The primary's agent keeps it as rows of `pg_replication_origin`, named `holdfast reservation ...`, and drops it 15 s after its last renewal. It is in the WAL like any commit.
Before it serves, a new primary takes the sequence to the floor if it is behind, and draws the span. A sequence that was restarted gets only the span. If the server refuses the draw for 5 s, as under a prepared transaction's lock, the primary serves and the agent goes on trying. There are at most 512, of 262,144 values in all.

A transaction that has called `setval` is acknowledged once every proxy has heard of it and its database's floors are dropped, so that a failover does not undo it.

### What each one means

| | Promise | Where it ends |
|---|---|---|
| P1 | An acknowledged commit survives promotion. | A failover empties unlogged tables. Temporary tables go with their connection. A takeover, which only an operator can order, loses what had not reached the far region. |
| P2 | If a commit's outcome is unknown, the client gets error 08007 on a connection that stays open. The proxy never sends that commit again. | A client whose proxy's host is lost, or both of whose processes are, sees a closed connection, and must treat a commit under way as unknown. |
| P3 | No write takes effect twice. A read is run again only if it provably has no side effect. | Some drivers, `database/sql` among them, rerun a statement when the connection closes. That can follow the loss of a proxy's host. After a database's death, the proxy closes a connection only when the request has had no effect, or after its result or 08007. |
| P4 | An interrupted transaction is replayed only if every reply matches what the client already saw, nobody else can have had its locks in between, and its writes are sure to change the same rows. Otherwise it gets 40001. Repeatable-read and serializable transactions are never replayed. | A replay keeps the ids, UUIDs and `now()` that its client saw, and gets 40001 where it cannot, as for an id that a trigger has drawn. A transaction always does if it outgrew its journal, used an unlogged table or called `setval`, or if it had written and its backend was lost without a failover. A write that rests on other rows is replayed only if those have not changed since, and a block that has run only `LOCK TABLE` if nothing has been committed. A repeatable-read block that has only read has its `COMMIT` acknowledged. A lone read of which the client has seen nothing is run again at any isolation level. |
| P5 | After a failover a session's settings and prepared statements are what they were. They are never partly restored, and never another client's. | LISTEN and session advisory locks move where that is proven safe. Otherwise the session ends with FATAL 08006, as does one with temporary tables or large held cursors. |
| P6 | Once a commit is acknowledged, every later read sees it, through any session, proxy or replica. What a session has seen, its next statement sees too. | With `consistency = "session"`, a session is sure to see only its own commits, those from before it connected, and what it has seen. A statement waits for the primary to show what a replica has, and gets 57P03 if a committing backend stands still for 9.5 s. |
| P7 | During a promotion a statement waits at most 10 s, or is refused. No client is shown a commit that a failover then loses. | The limit is on each request, and includes its time in the proxy's queues. The transactions of one request share it, but a wait of under 0.1 s does not count against the next. If a driver prepares and then executes at once, the two requests share it. Pipelined requests wait for a primary side by side, each from its arrival, also across the death of a worker. An outage of over 2 s also counts the time for which the request had been running, if that is under 5 s. A statement that waits for a lock waits as long as it would in PostgreSQL, and all the promotions that it outlasts share its limit. Time under an operator's pause does not count. The refusal is sent after 9.5 s, so the limit needs a proxy and a network that are less than 0.5 s behind. |

### The errors that a failure can cause

| The client gets | When | Did it take effect? | Connection |
|---|---|---|---|
| ERROR 40001 | The transaction was interrupted, and its replay differed or was not allowed. | No. Run it again. | Stays. |
| ERROR 08007 | It may have committed, or it did and its reply is lost. | The error's detail says which. Look before you run it again. | Stays. |
| ERROR 57P03 | No primary came within 10 s, or none whose standbys confirm what the statement read. | No. | Stays. |
| FATAL 08006 | State that the session held on a server is lost. The message names it. | No. Any 08007 is delivered first. | Closes. |
| ERROR 53300 | No server connection became free in time (also if the primary was lost for under a tenth of that wait), the queue for one is overloaded, or too many sessions hold one of their own. | No. | Stays. A login past the client limit gets FATAL. |
| ERROR 55000 | `currval` or `lastval` is asked for a value that was lost with its server connection. | No. The transaction that drew the value had its own answer. | Stays. |
| ERROR 54000 | A stated limit was passed. | No. | Stays, unless the limit was passed at login or by an oversized message other than a query, Parse, Bind or function call. |

One of these errors dooms the whole block, as PostgreSQL can doom a serializable one. All later work gets the same error, and so do `COMMIT` and `PREPARE TRANSACTION`, which end the block.
So a driver that drops one reply cannot take the transaction for committed. A plain `ROLLBACK` succeeds, and `ROLLBACK AND CHAIN` does not.
Savepoint commands and `DEALLOCATE` succeed wherever they would on a server, also if they were under way at the fault. After `ROLLBACK TO` the block looks open, but its next statement fails again: retry the outermost block.
The block is not reported as failed after a query on `pg_catalog` or a large object, which may be a driver's own. If the error went to a request that only prepared
a statement, and the next block starts with that statement, it gets the error once more. If its Parse was the whole request, as with libpq, so does a simple Query there, and if the statement is next run outside a block, the first write or `COMMIT` from there on does.
asyncpg's pool resets its session within the call that has committed, and psycopg may send `DEALLOCATE` there. Neither request is refused for want of a server.
Outside a block, an error that comes between a Flush and the Sync waits for the client's next message.

In the `async` commit mode the primary shows a commit before the standbys have it, and the proxies hold its replies until they do.
A failover may then undo a commit that the server had finished. No client has heard of it, so it is replayed, or gets 40001.

A primary can always say whether an ordinary commit survived. So one gets 08007 only in these cases:

- No primary is reached within 10 s, or none with enough standbys. The request's time in a queue counts towards that.
- It committed, and the results of statements sent along with it were lost, as an autocommit statement's can be.
- One request held several transactions, and was interrupted or refused after an earlier one had committed or acted outside the database.
  08007 then stands in for every other error of the table. An error that PostgreSQL itself would give comes as it does there, after the tag of the `COMMIT`.
- Under Patroni, the log that would tell is no longer there.

Statements that commit by themselves or act outside the transaction are
different: a `CALL` or `DO` that commits, `CREATE INDEX CONCURRENTLY`, `PREPARE TRANSACTION`, foreign
tables, dblink, and text that the proxy cannot parse. They get 08007 when they are interrupted, unless the
proxy has both their reply and proof of their commit. For `ALTER SYSTEM` that proof is that a quorum has the change.
Their backend is ended before the 08007, so nothing more commits. If no agent answers in time, the proxy logs in as that role, beyond the connection budget, and terminates it. Failing that, it is ended as soon as an agent answers, and that proxy holds the database's new transactions until then, for at most a second.
`COMMIT PREPARED` and `ROLLBACK PREPARED` also get 08007 if no server can be had for them, so that an XA manager tries again.

A row of over 16 MiB is passed on in parts, unless its block is known not to be replayable. So is any of 32 KiB or more for which an eighth of
`proxy.limits.memory` lacks room for three copies. If the server is lost in the middle of a row that is in parts, and no replay completes it, the connection closes with no error. Nothing of that transaction has committed.

A sequence value that an open transaction has seen is not issued again after a failover, so an application may keep a block of ids after a 40001.
That holds whatever becomes of its proxy. It covers a value in a notice or an error too, and one from a request that was rolled back.
For this, a reply that may show such a value can wait for the standbys, and a failover leaves a gap in a busy sequence.
Values that `setval`, a restart or the rollback of an `ALTER SEQUENCE` takes back are issued again, as in PostgreSQL.
If a direct connection sets a busy sequence back, a failover in the next 15 s moves it past its old values, since they may have been shown again.

### Writes that a replay cannot vouch for

`UPDATE 1` does not say which row. Once the client of an open transaction has been answered for a write, a replay depends on what that write rests on.

| It rests on | Examples | It is replayed |
|---|---|---|
| Its own rows | `INSERT ... VALUES`, also with `DO UPDATE`. An insert of one given row with `DO NOTHING`. `UPDATE`, `DELETE` or `SELECT ... FOR UPDATE` with conditions on the row itself. Any choice of rows if the `WHERE` gives the primary key, or the reply shows it, whatever the table's policies read. `INSERT ... SELECT` of constants `WHERE NOT EXISTS`. A write in a CTE for each of whose rows the statement returns or inserts one. The last two only without a trigger | Yes |
| Other rows | `INSERT ... SELECT`, a subselect or join, `MERGE`, a write to a view. A write whose function, trigger or policy reads a table. A setting that is taken from a table, and a cursor over one | Unless a commit that it did not see changed a table that it read |
| A count that is not shown | An `UPDATE` or `DELETE` in a CTE, function or trigger. One with a `BEFORE` trigger that may return NULL. One that an Execute's row limit has suspended, as asyncpg's `fetchrow` does, unless its `WHERE` allows just one primary key | The same. If it goes by the primary key alone, as for a counter, only a new key counts |
| Rows that it skipped | `DO NOTHING` that may propose several rows. A query proposes one if it joins only rows of given values, and tables by their primary keys | Unless such a commit deleted a row of the table, or made an update that was not HOT |
| The catalog | A write that calls `has_table_privilege`, `obj_description`, `pg_get_serial_sequence` or the like | Unless such a commit changed any catalog |
| Anything | Code with an exception handler or computed SQL. A write that reads a view of the catalog. DDL with `IF EXISTS`, `IF NOT EXISTS`, `LIKE ... INCLUDING` or a query, or for all objects of a schema or owner. DDL on a role or a database, or that names an object that is not followed. A suspended portal over a table. An open large object | Only if nothing has been committed since, so seldom on a busy cluster |
| Chance | Rows chosen by a `LIMIT` whose order has ties, `SKIP LOCKED`, `DISTINCT ON`, `CURRENT OF`, the time or `random()`. Code of the kind above that uses one of those. A lock that is only tried, unless the reply shows the result. A write that reads the server's state: a sequence's position, a size, statistics, `pg_locks`. Any syntax or built-in function that Holdfast does not list | No |

A replay makes anew the times and ids that its client has not seen. So these rest on chance too:

- An upsert whose conflict target gets the time or `random()`, unless it is of one row and returns those columns. With an exclusion constraint, every column counts.
- An `INSERT` or `UPDATE` whose own values test the time or `random()`, as `CASE WHEN due < now()` does.
- A write that chooses rows by a parameter such as `'now'` or `'today'`, or by an argument of `EXECUTE` such as `now()`.
- Once the transaction has stored the time, a write that compares a column of times with another column, a variable or a setting.
- Once it has stored a time or an id in a table, a write that rests on that table and compares such a column by more than equality, as `id < 9` does, or picks rows in the order of a time or a UUID.
  In a view or a policy any integer counts as such a column, unless the transaction has given that table only constants and parameters, and it has no parent, child or generated column.
- Once it has stored `random()`, or the time as a number or text, any write that rests on that table or setting.
- Once a setting holds such a value, a write that reads any setting and does not name its rows.
- A write that calls a function of a monitoring extension, such as `pgstattuple`, or reads its view.
- A write that reads, updates or deletes from a relation whose whole name is computed, since that may be a view of the server's state. An `INSERT INTO %I` does not count.

For a plain table in a `FROM` list or as a CTE's target, the test is by row. Others may insert rows that the statement's `WHERE` does not accept, and change any of a target that it does not accept.
That needs a statement that comes alone, is under 16 KiB, locks no rows by `FOR UPDATE` and calls no function with effects. A table within a `JOIN` goes by the table.

Any unseen commit counts if it was a prepared transaction's, if its transaction began over 16 MiB of WAL before the failover, or on the built-in database.

So end a job queue's claim with `RETURNING id`. A key that a trigger or a generated column may change does not count. `CREATE TABLE AS EXECUTE` is never replayed.

A change to the schema or the configuration can give the same text another meaning. So an interrupted transaction that has been answered for a write gets 40001 after one. Run it again.

| Since its first write | It gets 40001 | It is still replayed |
|---|---|---|
| DDL | A table, function or type that it uses was altered, or a namesake has come or gone where it could be found. An operator, cast, collation, text search object or event trigger changed. A schema, role or enum label was renamed. Rights changed that choose between namesakes or policies | DDL on other objects, new roles, and other tenants' schemas. A namesake in any schema counts if the transaction runs a user's function, or changes its search path or role |
| Any DDL at all | If it may look a name up as it runs: by a `regclass` or similar value, a function such as `to_regclass`, `current_schema` or `currval`, a constraint's name or computed SQL. Also if it has DDL other than a migration's usual kinds, or with `CASCADE` | `ANALYZE`, `VACUUM`, `TRUNCATE`, temporary objects, comments, rights on tables, and anything in another database |
| A reload, or a new primary that is configured otherwise | `TimeZone`, `DateStyle`, `search_path` or the like differs. So does a module's setting, or any other that a session could set and the write reads | The session has its own value of that setting and keeps it, or the setting has no bearing on what is stored |

A write to a table that its own transaction has made or altered rests on other rows, unless it is an insert and that DDL added only plain tables, columns and indexes.

### Objects that are not followed

The proxy knows when the name of a table, view, sequence, type, function or schema has come to mean another. DDL on any other kind of object rests on other rows:
an index, operator class, statistics object, extension, publication, foreign server or event trigger, for example. So does DDL that names one, as `CREATE INDEX ON t (v text_pattern_ops)` does,
and `ALTER TABLE` with `RENAME TO`, `SET (...)`, `RESET (...)`, `SET TABLESPACE` or `SET STATISTICS`, which accept an index. A plain `CREATE INDEX` is replayed.

### What is kept

| Value | From |
|---|---|
| Of a sequence | A serial or identity column, or a default or a call that is exactly `nextval(...)` |
| A UUID | The same for `gen_random_uuid()`, `uuidv4()`, `uuid_generate_v4()` and `uuidv7()`. With the last, the time is kept too |
| The time | `now()`, `transaction_timestamp()`, `CURRENT_TIMESTAMP`, `LOCALTIMESTAMP`, `CURRENT_DATE` and the like, anywhere in a statement. A default that is one of those, also with a time zone, an interval or `date_trunc`. `now()` in a trigger or a function |

The time may have been shown in any way. The other two must have been shown in one of these, in either protocol and format:

| Shown by | Of |
|---|---|
| `RETURNING`, also by `new` or another name for it, and also in a CTE | `INSERT` with `VALUES` or a query, also with `ON CONFLICT`. `UPDATE` of one row |
| A `SELECT` | The call itself |
| `SELECT lastval()` or `currval(...)` | An insert of one row |
| A later query of that table alone, within 64 statements | Rows from `VALUES`, without `ON CONFLICT`. It must give or show their primary key, or find just one row by the values that were inserted. Nothing between may have changed a setting, deleted from the table, or updated it through a view or code |

On its way to the client, a value may pass through any of these, in any combination:

| | |
|---|---|
| Queries | CTEs, subqueries, joins, sorts, and the column of another `INSERT` in the statement, if its type has no length or precision and is not a float. Not `UNION`, or the column of a `USING` |
| Rows and arrays | A whole row, `ROW`, a field, `ARRAY`, `array_agg` and its elements, `min`, `max` |
| `json` and `jsonb` | `to_json`, `row_to_json`, `array_to_json`, `json_agg`, `json_object_agg`, `json_build_object`, `json_build_array`, `JSON_OBJECT`, `JSON_ARRAYAGG`, `json_strip_nulls`, `jsonb_set`, `jsonb_pretty`, `->`, `->>`, `-`, `\|\|` |
| Text | A cast, `\|\|`, `concat`, `format` with `%s`, `string_agg`, `array_to_string`, `upper`, `lpad` with zeros, `to_char` with `FM` and digits. There must be only one way to cut the value out |
| Numbers | A cast, and `+`, `-` or `*` with a constant |
| Choices | `COALESCE` or `CASE`, if the other result is NULL, `''`, `'[]'`, `'{}'` or `'null'` |

### When it changes

The agent looks at the fleet's traffic every 100 ms. *Delayed replies* are those to reads on the primary and to statements inside transactions. A request that only prepares a statement does not count.

| Change | When |
|---|---|
| On | For 200 ms there are at least 50 single writes a second and four for each delayed reply, and they either queue for backends (for a quarter of the time that they use them) or take over twice as long as a commit without locks |
| Off | For 200 ms there are fewer than two single writes for each delayed reply, or for 100 ms more than two delayed replies for each write and 50 besides |
| Off | For 2 s the rate of single writes is not a tenth above the best in `sync`. If the trial ended their queue and halved their wait, and that comes back within 15 s, the next trial is eight times as long, up to 10 minutes. It ends sooner if the rate halves. If it did not, the pause before the next doubles, up to 64 s, unless the wait doubles meanwhile |
| Off | A statement sends rows elsewhere |
| Off | The primary slows commits because the standbys' replay does not keep up |

`opening` lasts one lease, 300 ms by default, and for as long as a proxy is silent that has not been given up. `closing` usually takes less. An epoch begins in `async`, with no `opening` and a trial of at least 8 s, if the last one ended in it or had 500 single writes a second and few delayed replies.

`holdfast status` names the mode, and so does `commits` in its JSON.
The metrics are `holdfast_cluster_async_commits` and `holdfast_cluster_async_switches_total`.

If the standbys fall 200 ms of log behind, or 4 MB, proxies keep new writes in their queues until they catch up. From half of that, writes are not stacked.

### Stacked writes

In `async`, single writes that are queued for a backend go to one together, up to `stack_depth`. Each is still its own transaction.

| | |
|---|---|
| Which | One `INSERT`, `UPDATE`, `DELETE` or the like, outside a block and alone in its request, of a shape that has lately been quick and returned less than 64 KiB |
| Which not | One that may change a setting, run a deferrable constraint, call `setval`, read `statement_timeout` or trap a cancel. Nothing goes behind a write whose backend first had to keep a change of settings |
| Settings | Where they differ from one write to the next, the common ones are set only for each write's own transaction. A write for which the server refuses one runs again alone |
| On how many backends | Four for each proxy, or an eighth of its share, and more for as long as the primary's agent answers within twice its best time. One that has been silent for 50 ms is not counted |
| A slow one | Each but the last runs under a `statement_timeout` of 100 ms. One that overruns is rolled back and runs again alone, under the session's own timeouts. A shorter timeout of the session's applies as usual |
| What shows of that | A "canceling statement due to statement timeout" in the server's log, a gap in any sequence that it drew on, and `holdfast_writes_moved_total` |
| The longest wait behind others | 100 ms for each write ahead |
| A broken connection to a live primary | Every write of the stack that committed, and whose reply was lost, gets 08007 |
| `pg_terminate_backend` | Ends the session whose write is running. Those behind it run elsewhere |

### How the fleet agrees

No step's safety rests on a proxy's report, so a proxy may freeze, die or lose the agent at any point.

| Step | Rests on |
|---|---|
| Leave not to hold replies | A lease. It comes with each frontier in `sync`, and a proxy without one holds. Before it permits an asynchronous commit, the agent lets the last run out. A proxy's clock can stop, so each must also have read an answer without that leave, or have lost its backends |
| Leave not to wait | A position in the log, up to 4 MB past its end. The server itself compares the commit's marker with it, and a commit past it waits |
| Taking that leave back | The agent lets the log pass the position, waits for the transactions that are past their marker, and commits a barrier |
| A restart of the agent | The file `async-epoch` in its directory, which makes the next agent begin in `closing` |

## Sessions

### Session state

Settings, prepared statements and sequence values are values in the proxy, which any backend can be
given. An idle session therefore has nothing to move at a failover. A backend gets all of its session's settings at checkout, and keeps none of another's.
On a replica, or if there are over 64, a statement that runs no user's function gets only the custom ones that it or some object of the database reads.
A `SET` of a custom setting such as `app.tenant` to a constant needs no backend, outside a transaction. Nor does a plain `SET search_path`.

When a backend's settings have had to change for several short reads running, the next read in the extended protocol gets
the common ones only for its own transaction. So does a write that may be stacked, in either protocol. `pg_stat_activity` then shows its `application_name` while it runs, and not afterwards.

Sessions share a statement, and its plan, on a backend if its text is the same, the settings that affect parsing are the same, and their
search paths lead to the same schemas. The time zone counts only if the text has a constant that may be a time, and the role only under row security.
Both count if it calls a function that the planner could inline. With a schema for each tenant, a backend has a copy for each tenant, up to `backend_statements`.
A plan also holds the planner's settings and those that shape output, so a copy is prepared again for a session that differs in any setting not known to be harmless,
or whose transaction has changed one. Timeouts, `application_name` and custom settings are harmless, the last unless a module may own them.
A copy from before a schema change or a reload serves no statement that is prepared after it. What a session prepares while it is pinned, or after DDL in its transaction, is not shared.
A request goes to a backend that has its statement where there is a choice.

Sessions also share the plans within functions. `DISCARD PLANS` goes ahead of a statement that runs one only if another session has left plans that could show a difference:

| The code | Its plans are discarded |
|---|---|
| Any | For other planner or output settings, and after a schema change or a reload |
| Has a constant that may be a time, or calls an `IMMUTABLE` function of yours | Also for another time zone or date style |
| Names a schema, has a constant that may name one, calls an `IMMUTABLE` function of yours, or calls a SQL function that `PUBLIC` may not execute | Also for another role |
| Has a constant such as `'now'`, a cursor or a `record` that more than one query may fill, calls an `IMMUTABLE` function that reads a table, a setting or the clock, calls one function under another's `SET` clause, splices free text into SQL, or is in C | For each other session |

The server itself plans again for another search path. A request prefers a backend whose plans suit it.
Ahead of a session's first run of a statement by others' plans, the backend discards them if it has had a reload that the proxy has yet to hear of.
That is done at every run if a setting can bear on one of the code's constants, as on a date, `'a'::bytea` or `sqrt(2)`. Other code that has no query, like a trigger that sets `updated_at`, needs neither.

PL/pgSQL checks `USAGE` on the schema of a variable's type only at a backend's first call. So a role that lacks it moves to a backend that has run no other session's code, or gets 40001 if its transaction cannot move.
That includes a role that a function switches to. Code that follows a `SET ROLE` in a function's body needs the right for `PUBLIC`, or it moves too. So does code under a `SET role` clause, if users may not read the catalogs.

Views and functions that speak of PIDs are rewritten in the client's text. Just before such a statement, the primary's agent takes a
*census* of every proxy, and the backend is lent it for that transaction. A signal goes the same way to the target's proxy.

Sessions share backends if they logged in as one role, to one database, with the same defaults. A new backend's startup packet outranks
any default that has changed since. It serves once it has shown the right OIDs, and a lookup has shown that nothing changed during its login.

Temporary tables, advisory locks and large held cursors cannot be values. They pin a backend until they are
gone. Advisory locks are taken again with an epoch's replays, and the rest is lost with its backend. A backend with a temporary schema serves only sessions that have one or begin by making one. Listeners share one backend for each database.
A listener's request ends with a round trip on that one, so that it has every earlier notification before `ReadyForQuery`, unless it has failed. If some are lost the request gets 08006, but one that has committed a write is acknowledged first, without them.
The request of a session with advisory locks ends with a sign of life from its own backend.

### Checkpoints

At the end of each turn of its loop, and before it writes to any socket, the worker saves each session that has done something in shared memory: the input that is still needed,
the output that is yet to be sent, its place in the conversation, and the marker of any commit under way. Changes to its values go to a log there. Sockets are read straight into that memory.
A read that is under way on a replica needs no further checkpoint, since the next worker would run it again.
The next worker asks the kernel how many bytes each socket has read and written, and carries on from there. TLS records are saved as ciphertext, so none is encrypted twice.

### Advisory locks

```sql
select pg_advisory_lock(42);
-- the primary crashes
select pg_advisory_unlock(42);  -- true, and only now does a waiter get it
```

The new primary's agent takes the locks before the promotion and passes them to their holders, so not even a direct connection can come between. The promotion waits up to 2 s for those of each proxy whose sessions have used one in the last minute, unless that proxy has been silent for 0.8 s. An open transaction is then replayed, and its lock statements
get the replies that they had. If it gets 40001, the session still has its locks. A request that was waiting for a lock waits again.
A lock whose `pg_advisory_unlock` was under way is not taken again, and that call returns true. If an earlier statement was still unanswered, the session ends.

A holder's request succeeds only if the backend with its locks has answered since it was sent. So an empty query, which drivers use as a ping, shows that the session still has them.

A statement that takes a session lock writes a message to the WAL, and its reply waits for the standbys as a commit's does.

The session ends with 08006 in these cases:

| When | Why |
|---|---|
| Its proxy is late for the replays, or a second election comes before it has the locks again | Other work has run |
| A direct connection had one of its locks on the standby that won, or was first to wait for it there | That passes no proxy |
| Holders in six other databases came first | The agent needs a connection to each. In a database with a `CONNECTION LIMIT` that is a WAL sender, which the limit does not count |
| Its backend was terminated, or its connection broke while the primary lived on | The locks were free |
| Its backend is not known to have died with its server | See below |
| Its connection ended without a word, and since the backend was last heard from another session has taken one of its locks | The same. An idle backend is asked every 250 ms, but not within a block |
| In that time a transaction has written on a direct connection, or under a transaction-level advisory lock | The WAL does not show which locks those had |
| Its open transaction has taken a lock in a function or a query over a table, after a transaction-level lock, or in a statement that failed | The locks are known only when that transaction ends |
| Any other statement that may free one of them was under way | It may have run |
| It holds over 256 locks, counting repeats | |
| Patroni runs the servers | Nothing has taken the locks before the promotion |

A lock that a function or a query over a table has taken, as job queues do, is taken again too. But the proxy cannot know how often the session had taken it.
So the session keeps it until its next statement that may free it, and that statement gets 08006. `pg_advisory_unlock_all()` and `DISCARD ALL` succeed.

### When the host falls silent

A backend that ends before its server frees its locks, and PostgreSQL keeps no record of that. So the proxy goes by how the connection ended:

| The connection | As when | The holder |
|---|---|---|
| Brought word that the server is ending | A switchover, a panic, or the death of the postmaster or of another backend | Goes on |
| Was closed by the server's host without a word, or reset on the loopback | The backend or its whole container is killed, or the agent kills it after the postmaster's death | Goes on, if the server saw the proxy's own address and port |
| Fell silent, was reset, or was closed by a relay | The host loses power, freezes or is cut off. Or the backend is killed with a request unread, other than by an agent that may use `ptrace` | Ends with 08006 |

```toml
[proxy]
retake_unproven_locks = true
```

With this, the holder goes on in the last case too, unless the WAL shows another taker. It does not show a direct connection or a transaction-level request that had the lock
and wrote nothing, between a cut of the holder's connection and the primary's death. Turn it on if that does less harm than ending every holder.

The proxy counts the locks of a plain `SELECT` of these functions, whose keys are constants, parameters or hashes of them. It reads `pg_locks` only after such a call has failed,
or where a function, dynamic SQL or a query over a table may have taken or freed a lock, and then until the session has none. That reading is slow while another session holds thousands of locks, as `pg_dump` does.

### Listeners

The proxy listens again on the new primary, and its listeners go on if the WAL shows that they have missed nothing.

Notifications arrive in the order of their commits, and a transaction that may have notified ends with one of the proxy's that names it. So the listeners have missed nothing if the last such commit to survive has been heard.

A commit can survive before its notifications have been delivered. So a transaction that notifies only by `NOTIFY`, or by a lone `SELECT pg_notify` of constants or parameters, writes a copy of its channels and payloads to the WAL, up to 8 KiB.
Listeners get those after the failover, once each and in order. The copy is in your archive too.

They end with 08006 in these cases, and the proxy logs which:

- Such a commit survives unheard and has no copy, as when a trigger or a function notifies, or has undone a notification by `ROLLBACK TO`. In a database whose name is not ASCII it must also have changed a row. That is likely in as many crashes as the share of the time for which such commits wait for the standbys. A switchover waits for them.
- The last commit whose trigger or function may have notified was not named. That takes the server's lock for notifying, so each proxy names only as many as keep it for a quarter of the time, and at most 1,000 a second.
- In the last 250 ms before the crash, or before the proxy was listening again, a direct connection committed, or something ran dynamic SQL or unknown C code. Autovacuum counts only while a statement that commits by itself is under way. Otherwise a commit that changes nothing but the planner's statistics is taken for its work, so do not notify from an index's expression, or in a direct connection's transaction that only runs `ANALYZE`.
- The connection broke while the primary lived on, or no primary came within 10 s.

A listener's commit, or a request outside a block, waits until that is known. If the session must end, the request gets the 08006. One that has already committed a write is answered first, and the 08006 comes before any later reply.

### Unset custom settings

A custom setting such as `app.tenant` is NULL until a session first makes it, and `''` after a reset or a rollback. Row security
can rest on the difference, and a backend never forgets a name. So a statement that reads one which its session has never made runs
on a backend that has never had it. The proxy opens one if none is free, and `holdfast_unset_moves_total` counts these moves.

A transaction can move until it has written or taken a pin. So before that, it is also kept from the settings that the database's
policies, views and functions read, or that any session has read as unset. If its own text reads another one later, it gets 40001 and the next try works; a pinned session gets 0A000.
A block stays in place for its first reads if others that began alike went on to make the setting. The first that does not is moved then, and gets 40001 if those rows have changed.
A transaction that begins by pinning its session is kept from all other sessions' settings, but of a stream of advisory locks or held cursors only the first six are, and then one in 20 s.
A block that has only read is left in place if others that began with the same read went on to make the setting themselves.

Two kinds of read need no move:

- One inside `nullif(..., '')` or `coalesce(..., '')`, or a function's test for some other value, such as `IF current_setting('app.busy', true) = 'on'`.
- `current_setting(name, true)` in your statement's own text, with a name that is computed or bound. The proxy rewrites the call, which shows in the server's log. That does not serve a cursor, SQL's `EXECUTE`, or a statement that also changes a setting.

A statement may skip its `set_config`, or fail before it. On a backend that had the name from another session, the proxy cannot always tell which happened: after a failure, or if the function has an exception handler, a cursor, a `SET` clause or dynamic SQL, or also reads the setting.
If the setting is then empty, it is *unknown* in that session. A read that could tell NULL from `''` gets 55000 until the session gives it a value, or runs `SET` or `RESET` on it.
Where such a reader is known, new sessions run that code on a backend that can tell, while half of the limit on replacements is left.
For 10 minutes after the code has skipped the setting or failed, they wait for such a backend. If you connect for each request, that can hold you to 20 requests a second on each proxy. Read within `nullif(..., '')` to avoid it.

After `set_config` with a computed name, the proxy follows the settings that something is known to read. Any other whose name begins the same way is unknown until it has a value.
A name is not computed if a constant or a bound value reaches it through your own function, as in `get_var($1)` for `current_setting('app.' || name, true)`.
A session that both sets and reads by computed names which can be the same, and tells NULL from `''`, keeps a backend of its own until it ends. If it made such a setting in an earlier transaction, or can no longer move, the read gets 55000.

Some statements can make settings that the proxy cannot foresee: by a C trigger, operator, cast or stable function of an unknown extension, by free text, or through a trigger or view that is temporary or not committed.
The session keeps any change to a setting of PostgreSQL's or a module's, and to a custom one that it has or that anything was known to read or set by name.
If the statement could make one that no text spells, the session's later read of any other may get 55000, until it makes that setting or connects again. That includes a read by a view, policy or default that is created later.
It is answered if one backend has run all such statements of the session's, is free, and shows the setting as unset, as it usually does for a migration. So before you deploy a reader of a new setting, have sessions `SET` it, or renew them afterwards.
If such a statement fails and its block is lost before the `ROLLBACK`, the settings that the session lacks and something reads become unknown.
A read by a computed name always gets 55000 there, unless it is in the first such transaction, which then pins its session.

After a transaction block is lost with its worker or its primary, a setting that only one of its statements may have made gets 55000 too, where `NULL` and `''` would differ.

### Backends that must be replaced

A backend cannot forget a custom setting's name, a temporary schema or a compiled function. A request may therefore need a new backend, or leave one that no other session can use.
One with a temporary schema is emptied, and serves only sessions that have one or whose transaction begins by creating one. It is replaced if a session ends within a transaction, or if its temporary objects have led to your code or types.
Past 32 backends and then one a second, those that have only had temporary functions go on serving everybody.
A proxy replaces at most 20 backends a second for one user and database, and 40 in all, after a burst of five seconds' worth. Beyond that, the requests that cause it wait, and get 53300 at `queue_timeout`. Other requests go on.
A transaction is not held back if its first request shows no such thing, and it leaves its backend unfit less than once in 16 runs. `holdfast_server_connections_replaced_total` counts replacements.

### Passwords

A lookup gives a proxy the role's salt, a challenge and a sealed **pass**, but no key. The agent shows it the verifier once a client has answered that challenge,
and the proxy checks the role's logins itself for the next minute. A SCRAM login reveals a key that can answer later challenges for that password, and the proxy keeps it in memory while
the user has sessions or server connections. It never sees the password, except with the methods `password` and `ldap`.

Open sessions outlive a change of the password, and its `VALID UNTIL`. The key no longer works then, so the proxy shows it, with the pass, to the server's agent, which
logs in for it. A pass is for one role and lasts 10 minutes, and a proxy renews it only while that role has sessions. Keep the database hosts' clocks within a few minutes of each other.
New connections go directly again once a client has logged in to that proxy with the new password.

`NOLOGIN` ends open sessions only once their server connections are gone; `KILL` in the console
ends them at once. `CONNECTION LIMIT` counts the clients of all proxies.

### Connections through an agent

The agent connects to its own server as the client's role, from 127.104.102.1 (or `::1` if the node's address is IPv6) and relays that connection. If its own password has been changed, it logs in by a certificate from 127.104.102.2 and puts that back.
It costs each statement one more hop, and a restart of that agent breaks it, so that a transaction under way may get 40001 or 08007. `agent.hba` does not apply to it.

This, and a login by certificate, needs an agent that runs PostgreSQL itself, with `ssl` and `ssl_ca_file` left alone. Otherwise, as under Patroni, there are no logins by certificate, and after a change of password sessions
carry on only over the server connections that are open. When none is left they get 08006, unless a client has logged in to that proxy with the new password.

## Reads, the catalog and the pool

### Reads

A request outside a block that only runs or prepares proven reads may go to a replica. So may one that only prepares plain writes, while others are queued for the primary. The primary's agent publishes the
*frontier*, and one answer serves all the reads that wait for it.
A proxy with many readers asks for it once a millisecond, and waits 0.25 ms longer for each other busy proxy. So such proxies together make
under 4,000 requests a second for their reads. A light load, or a few clients that are all waiting, is not held back.
From the fourth busy proxy on, each adds 0.4 ms to the least time between any two requests that are not urgent, up to 8 ms. One that confirms a commit waits 1 ms at most.
The agent answers all proxies from one query. From the third busy proxy on it rests between queries, for up to 1 ms.
While requests queue for the primary, the gap grows to an eighth of their wait, up to five times the usual, so that the primary keeps its CPU for them.
Under load, a session of the proxy's own runs a block's leading reads in this way, while the block's backend on the primary keeps its time and its locks.

The client gets a replica's reply only when both of these are proven:

| | The claim | The evidence |
|---|---|---|
| Fresh | Before the read ran, the replica had replayed every commit that was acknowledged when the read arrived | The primary's report of that replica, or a *probe* of the replica ahead of the read |
| Safe | The quorum has everything that the replica could have shown | A probe behind the read, or a later flush position of the primary |

A short read is sent as soon as its replica is likely to be fresh, which is at once while nothing is being written. If that
was too early, it runs again and waits for the report. A run that nobody waits for any more is cancelled after about 50 ms, on any server.
The proxy learns the delay at which 4% of reads are too early.

A session never sees time go back. A replica can show a commit a moment before the primary does, so a session remembers how far its replica reads
can have seen. It takes no backend on the primary until the frontier says that all commits up to there are *visible*, and uses no replica that is behind.
The agent knows that from the oldest running xid or, while a long transaction is open, from the locks that markers take.
A client that writes straight after a read on a busy cluster waits about a commit's time for it.

The primary serves a read in three cases:

- Its result passes 1 MiB. A replica's reply is held whole, so the read can start over whatever becomes of the replica.
- No replica catches up within `replica_wait` of the quorum, or within the primary's own queueing time if that is longer. A quorum that is itself slow adds at most 100 ms.
- For a second, a proxy has had nothing but short reads, one at a time and back to back. Each would cost the primary a frontier request of its own, which is dearer than the read.

A probe calls `pg_stat_get_wal_receiver`, `pg_last_wal_receive_lsn` and `pg_last_wal_replay_lsn` as the client's user, and shows in a
standby's `pg_stat_statements`. If they are revoked from that user, reads are still right, but slower.

Short reads that are waiting at the same moment share one backend and one packet. If one turns out to
be slow, those behind it run elsewhere. On the primary, one that calls a user's function has the backend to itself.
On a replica, such reads in the extended protocol also share one transaction, unless they read the clock, call a user's function or need other settings. If one fails or is slow, they all run again.
Short reads that one client has pipelined, each with its Sync, go to a replica together too. If one of them fails, is slow or has a large result, they all run again singly.

### The catalog

The primary's agent keeps a copy of each database's catalog, object by object, and a proxy fetches the parts that differ from its own.
Each analysis notes the names that it rests on, and the schemas that it reaches on any search path. With a session's path those make the statement's *footprint*, and no change outside that outdates it there.
DDL is announced to the fleet by name and schema before it commits. If a name has namesakes, the backend is asked where it has changed it.
No statement waits for that commit: one whose footprint has the objects has the agent read them before and after it runs.
An event trigger has the agent announce direct DDL in the same way.
For what that misses, a *check* behind each transaction, or each stack of reads, asks the backend whether it has had a cache invalidation. If it has, the proxy's copy is
*refreshed* before the statements are answered. A read on a replica runs again if its tables' indexes or files turn out to have changed. If the backend lacks one of the session's custom settings, a write fails by its check and runs again, or waits for it before it commits.
The agent finds what has changed in the WAL, where each commit lists its invalidations. So a refresh reads only those objects, and vouches for all the rest. Where that *trail* is broken, as by a failover, it reads the statement's names until a pass over the catalog has ended.
If a commit survives its backend but the check's answer does not, the refresh comes before the acknowledgement, and the session ends if a new definition may have left something in it.
The agent keeps a connection to each database that is in use, and polls only those in which a session has been at work. A refresh never relies on a poll.
A standby's agent follows the catalogs of all databases in which proxies have had a backend in the last ten minutes, so a new primary has those at once. It reads any other in the background, and answers for single names meanwhile.

### The connection budget

`backends` is one number for the fleet. The primary's agent moves shares of it between proxies. While their peaks fit in the budget, each gets its peak.
When they do not, shares follow average use, and change only once a proxy has outgrown its own.

Within a proxy, each user and database has two *lines*: one for the primary, and one from which any replica takes the reads that it has caught up with.
A *shape* is a statement without its constants.

| Rule | |
|---|---|
| Order | Replays go first, and then whoever has waited longest. |
| Hoarding | The last idle backend is kept from a shape that has an eighth of the share, and from a table on which rarer shapes, or any that wait for its lock, have half of the line. A quarter of the share is kept from pinned sessions, and from slow shapes while there is other work. |
| Displacing | When a queue has stood still for 100 ms, or the proxy has been over its share for that long, the agent says who waits for a lock. The youngest of those that can start over are cancelled and queued again. While locks are waited for they try one every 300 ms, and two more for each that gets through. |
| Ending a wait | `COMMIT PREPARED`, `ROLLBACK PREPARED` and signals go first. After a second they get the proxy's *spare*, one backend beyond its share. |
| Limit | A line keeps no more backends at work on a node than its cores can use. The node's agent says how many of the fleet's are runnable. A request that has held its backend for 250 ms, or up to 1 s on a crowded server, no longer counts. |
| Refusal | A queue that moves, and still takes half of `queue_timeout`, is cut. A read goes to the primary if no replica that has caught up has a backend. |
| Choice | A request gets an idle backend that has its state or its statement, and of equals the one used last. |
| Zones | A read takes a backend in the proxy's zone, and more are opened there. Another zone gets more than one only for a queue that lasts twice `replica_wait`, or a read that the zone cannot serve. |
| Stacks | Quick requests that are waiting anyway share a backend, first those whose statement it has. |
| Targets | A line's target is 1.5 times its average load. If the targets do not fit, users and databases get equal parts, as do the two lines of each. |
| Opening | A line opens backends for those who wait, and many at once only while logins return quickly. A new primary starts with about twice the average load of the last, and gets more only while it has time to spare. |
| Moving | A backend is closed for a line that has none or stands still, for one that is below its target while another is above, or after 2 s of idleness for any queue. A swamped primary takes nothing from replicas that have under half of the share. |
| Replacing | A request that no backend suits waits apart, at a limited rate. Up to a quarter of a line is kept for such requests, and only that quarter is closed for them. |

So a steady or overloaded proxy opens no connections. The package's comment has the rules in full.

### Which reads

| | |
|---|---|
| The proxy | Has had about four clients or more waiting for answers at once. With fewer, the primary is quicker and no busier |
| The block | Is at read committed, and has run only plain reads: no write, `SET`, savepoint or user's function. It need not be `READ ONLY`. If blocks that begin with the same statement usually do more within two reads, those stay on the primary |
| The tables | None is partitioned or has children, also behind a view or a policy, and their names are ASCII |
| The statement | Is one `SELECT`. It calls no user's function, reads no setting or catalog, does not use the transaction's time, and converts nothing to a row or to a type that may hold a date or a time |
| The request | Is one Query, or one Bind and Execute of the unnamed portal with no row limit, and has at most 16 KiB |
| The session | Is not pinned, and no change to those tables is under way |

Each such read waits for proof that it is fresh, so the block keeps its backend for longer. Allow for that in `backends`: with too few, blocks of many reads get slower.
To try an application under a light load as it will run under a heavy one, set `proxy.block_reads = true`. `proxy.replica_reads = false` keeps all reads on the primary.

### Failures and timeouts

The primary runs the read if the standby is behind, fails, raises an error or a notice, returns over 1 MiB, or takes 250 ms or a tenth of `statement_timeout`.
After any but the first, that statement stays on the primary for 10 s. A failover replays the block like any other.

The primary takes the session to be idle in its transaction while standbys answer it, for about a second at a time. So `idle_in_transaction_session_timeout`
can end it up to 1% early. A wait for a table's lock and the read each get the whole `statement_timeout`.

The primary's log and `pg_stat_statements` lack those reads, and its `pg_stat_activity` shows a text such as `select from "orders" t0`.
Their indexes are not locked, so `REINDEX` does not wait for the block.

### Free text

A value in dynamic SQL is free text if it could be read as more than a name or a constant. A transaction that has spliced some gets 08007 if a failover interrupts it. These are not free text:

- The code's own constants, if they have no call or `COPY` in them, or are joined only by `||`, `concat` or `format`.
- What `%I`, `%L`, `quote_ident` or `quote_literal` has quoted.
- Numbers, dates, times, `uuid` and `regclass`, also as a loop's counter, a `%TYPE` variable, or a column of a trigger's `NEW` or `OLD`.
- A trigger's name and table, and its arguments if all are bare names.

So `'orders_' || NEW.tenant_id` is replayed. If the key is text, write `quote_ident('orders_' || NEW.region)`.
A write to a table whose name is computed, as in `INSERT INTO %I`, counts as firing the triggers of every table that it could be. One trigger that splices free text then bars its replay too.

What free text leaves in its session is read back when its transaction ends: settings, prepared statements, advisory locks, temporary objects and held cursors. After `LISTEN` in it, the session keeps its backend.
It also keeps it after `setseed`, and after `LOAD` of a library that has settings and is not the database's own. Calls of `random()` pin nothing, though each such transaction starts from a new seed.
The same holds for the seed after trusted C code of an unknown library, and after a local `set_config` whose name is computed, unless it is a bound value or cannot be `seed`.
Text that sets the seed and draws over a million values in one statement ends its session with 08006.
The same goes for code that a temporary or uncommitted trigger or view leads to.
`UNLISTEN` holds. To show it, a listener's backend listens too for that transaction, so `PREPARE TRANSACTION` gets 0A000 there. For a custom setting that no text names, see Compatibility.
If a failover comes before that reading, a session that may have lost any of those ends with 08006. An advisory lock of the transaction's counts, and so does a `SET`, `SET LOCAL` or `set_config`, a listener's channels, or a deferred trigger's free text, if the commit survives.

### Schema changes

A change costs only the statements that depend on it: those that name a changed table, function or type, or reach one through a view, trigger, default or body.
With a schema for each tenant, a namesake counts only if it is in a schema that the session's search path, the text or its code names, or that one of its objects refers to.
After each commit of DDL, the others' next statement on each backend waits for one call to the agent.

| All namesakes count | Instead |
|---|---|
| For a statement whose code computes a relation's name, its schema or the search path | Let the search path choose the schema |
| For a parameter whose type the driver gives by the OID of one of yours | Cast it in the text |
| Under `SET ROLE` or `SECURITY DEFINER` with `$user` on the path: those in schemas that bear a role's name | Name the schema in the path |
| In a schema whose name is a number, is not ASCII, or has 63 bytes | Use a name such as `tenant_12` |
| For DDL through a proxy above read committed, or that commits by itself | |

| The change is made | It is known |
|---|---|
| Through any proxy | To every proxy before it commits. For those milliseconds its dependents run on the primary, and are judged again when they end. DDL takes a few round trips longer for this. |
| Through a proxy, by a call that is not understood outside a transaction block, or by `COMMIT PREPARED` | Before its client is answered |
| Directly on the server | To every proxy before it commits, where the database has the event trigger |
| In a way that fires no event trigger, such as a write to a catalog | To any statement that could have met a changed table, view, function or operator, before its transaction is answered. A block is checked sooner for a savepoint, `currval` or DDL, if its backend's custom settings differ from the session's, or if the database has no event trigger. The next statement on each backend waits for one round trip to the agent, which reads only the objects that have changed. `ANALYZE`, `TRUNCATE` and temporary tables have that effect too, whatever the size of the schema; `holdfast_schema_stirs_total` counts them all. The agent reads more for a few seconds after a failover, or after the server has written 16 MiB of WAL between two of its readings. |

A statement is judged by every definition that the agent has read while it ran, which includes all that were announced. If its objects change and it outlasts 256 changes of the schema, its session is pinned.

A read on a replica runs again on the primary if one of its tables gains or loses an index, or is rewritten or truncated, while it runs.

A backend has all of its session's settings if the statement runs a user's function, and on the primary also if there are at most 64. Otherwise, a statement that has run a new definition without a custom setting that it reads runs again. If its transaction has already written, or its session is pinned, it gets 40001.
One that was taken for a read, and has written, gets 08007. A short write may run again after any of these events, which leaves an error in the server's log and can skip a sequence's value.

### Limits of the analysis

- PL/pgSQL fixes a variable's type at a backend's first call. If several schemas have that name, as for `orders%ROWTYPE` with a schema for each tenant,
  the backend is replaced before a session with another search path uses it. Declare the variable as `record` to avoid those logins.
  It is also replaced when a table of that name is added or altered, after `CREATE FUNCTION`, and between sessions that differ in `standard_conforming_strings` or `plpgsql.variable_conflict`.
  So it is after a request that changes one of those itself, or whose function calls another under a `SET` clause that gives that another meaning.
  A transaction that is tied to it then can get 40001 once, as when the column of a `%TYPE` changes. A pinned session gets that until it connects again.
- A name stands for every object so named. An unqualified table name covers all schemas, and a function's name covers all
  its overloads. If one of them writes, the statement goes to the primary. With `postgis_topology` or `postgis_raster`
  installed, that holds for some common PostGIS names, such as `ST_Intersects`.
  A namesake, operator or cast pins a session, or acts outside its transaction, only if the session could find it: in a schema that its search path, the text or the code names, and that it may use.
  Where code computes the path or a schema's name, every schema counts that it may use. Every schema counts for a table's name that is computed, as by `table_to_xml`, for a computed role, and for a role that was set, also at login, with `$user` on a path.
  After DDL, other than for plain tables, columns and indexes, every schema that it may use counts until the transaction ends.
  Every schema named for a role counts for code that may run as a table's owner, as under a foreign key's action. Every cast counts beside a new or temporary table, or code that fetches from a cursor.
  Nothing is left out once a Parse has given a parameter a user's type. Rights do not matter after `SET ROLE`, unless the path or the role is computed.
- A statement nested more than 1,000 tokens deep, or longer than 512 KiB without its constants and repeated rows, is judged
  by its words alone and goes to the primary. A long multi-row `INSERT` or `IN` list is neither.

The proof rests on three assumptions. If one is wrong, the session may lose what its function set, but no other session gets it:

- Free text and C code keep no state that only they can see: in another language, in a library that has no settings, or in a custom setting that nothing else reads. C code may keep one of those under a constant name, if its library defines no settings.
- C code behind an index or a type, or behind an operator or cast and labelled immutable, has no side effects unless its library's imports allow them.
- A function that a stored function names, and that does not exist, is not called.

### Shares of the budget

`backends` is one number for the whole fleet. The primary's agent divides it among the proxies by demand, and each proxy divides its share among servers, users and databases.
Size it as transactions a second times the seconds that one holds a connection, with a third to spare: 20,000 a second at 5 ms need about 130.

| When | What happens |
|---|---|
| There is slack | It is spread ahead of demand, half evenly and half to the proxies that have lately been busy |
| A proxy needs more | Others give some up first, and then it gets them: two round trips to the agent |
| All want more | Shares follow average use, and a shift of load within about 2 s. A proxy's first quarter of an even share is safe from the others |
| There are fewer connections than busy proxies | They take turns of 50 ms |
| A proxy dies, freezes or is cut off | After 0.5 s (dead) or 3 s (silent), the agents end its backends, and its share moves 0.25 s later. A worker that replaces a dead one has both done at once |
| The primary fails | Every proxy keeps its share, and its idle backends on the standbys |
| Many writes wait for one row | With a share of 8 or more, their statement shape leaves a proxy's last backend to other work. Other rows' statements of that shape wait with them for about a second, until some make way |
| A connection is idle in a block that has only run `SET` | After 100 ms it gives its backend up to whoever needs one. The settings are made again at its next statement |
| A server's cores are all busy | Proxies keep about three runnable backends for each core, and eight more. Other requests queue, although the budget has room. Backends that wait for a lock, a commit, the network or a client do not count. It takes an agent that can see the server's processes |
| A queue that moves steadily takes over half of `queue_timeout` | It is cut, oldest first, to what it serves in a quarter of `queue_timeout`, and admits no more. The rest get 53300 at once, but no transaction that has run a statement |

The agents' own connections, named `holdfast ...` in `pg_stat_activity`, are outside the budget. The agent sets `max_connections` to at least `backends` + 50 when it starts a server, and never lowers it.

Each agent also keeps a connection to every database that is in use, or two on the primary if it has over about 2,000 tables. For those it adds 250 to `max_connections` in a new cluster, and when it starts a server that has more than six databases of yours.
It takes only what is free beyond `backends` and 20 more, and six in any case. If your databases do not fit, statements wait for its logins: restart the servers one by one, or raise `max_connections` yourself under Patroni or beyond about 250.
A backend serves one database, so give `backends` two for each proxy and busy database. With fewer, the proxies keep logging in.
A reload can therefore lower the budget freely, but to raise it past the value at the servers' start, restart the agents one by one first.
