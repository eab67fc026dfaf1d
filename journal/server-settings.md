# Settings that differ between servers, and standbys that are delayed

## The problem

The log does not carry settings. After `ALTER SYSTEM SET timezone` and a reload, 200 of 200 reads gave the old zone's answer, and the change survived none of 5 failovers.
A standby that was delayed by an hour applied everything at the next failover, and could be promoted.

## Spreading ALTER SYSTEM

The primary's agent puts its overrides in its heartbeats, until a standby says that it has them. Two other ways were only argued. Running the statement on each node from the proxy misses direct connections and nodes that
are away. Making each standby's file a copy of the primary's would undo a standby's own tuning, and fight with scripts that visit every node. So a standby applies the
*changes*, against the last set that it saw, and at its promotion drops its own overrides of whatever bears on answers.

Two things went wrong:

- A test that ran `ALTER SYSTEM` on a standby just after one on the primary left that standby without the primary's change. Both had rewritten the file. Reading it again just before the agent's rename, and checking afterwards,
  still lost one of 80 changes in one run of several. So the agent runs `ALTER SYSTEM` itself, which takes PostgreSQL's lock, at the price of turning the file's lists back into arguments.
- Four polls of 50 ms lay between the statement and the standbys. Each step now starts the next. With the overrides published after the comparison's logins, a change reached all nodes in a median of 90 ms, and
  survived 4 of 5 crashes that followed at once. Published before them: 45 ms, and 12 of 12. A quicker crash still lost it, everywhere alike.

## An acknowledgement that holds

With the primary's host frozen the moment that the client had its answer, 11 of 12 changes were lost. Only the last option was built.

| Option | Verdict |
|---|---|
| Wait for every standby | One that is down blocks the statement |
| Wait for every standby that is up | One whose agent is away still streams, and can win |
| Put the overrides in the log, as a message | The winner would have to scan its log at a promotion, and logical decoding would show `archive_command`'s secrets |
| Put them in a catalog or a table | Shared catalogs that take text are readable by all, and a table is in every dump |
| Put them in etcd | No statement waits for etcd |
| **Wait for a quorum, and have the election find the newest** | The arithmetic of a commit. Chosen |

A quorum alone is not enough, since the longest log wins, and that standby may not be one that had the change. So the overrides have an edition, the epoch and a serial number, which each node stores with them before it says that it has them.
A vote carries that, the appointment carries the newest among the votes, and the winner applies the difference before it is promoted. Only a standby that is streaming counts towards the quorum: one that had settled earlier would vote with what it had then.
The proxy asks the agent after its barrier, and names the epoch. If that has ended, the client gets 08007. After this, 0 of 12 were lost.

The primary's agent used to notice an edit by the file's time. Two edits within one tick of the kernel's clock have the same, so it now compares the text. That was found by reading.

One thing is not covered. A node that votes without a log, because it is being rebuilt, brings no edition, nor does a change of voters wait for one:
the change would have to be lost twice over, within the 50 ms in which every other node hears of it.

## Holding the statement

On a direct connection the server answered as soon as it had renamed its file. And a value that one voter refused was confirmed by the others, though that voter could win.

| Option | Verdict |
|---|---|
| A directory named `postgresql.auto.conf.tmp`, and the agent writes for the proxies | It refuses every direct statement, as scripts and provisioning tools use. The agent would have to repeat the server's checks of rights and values. Argued only |
| A kernel's lease on the file | [It ends with the agent](bugs/direct-alter-system-lost.md) |
| The gate renames, and the agent undoes a change that fails | A reload in between would apply a refused value. Argued only |
| **The gate holds the rename, and the agent publishes the file before it counts** | Chosen. One path for every connection, and a failure needs no undoing but the next bulletin |

The gate has no channel to the agent, and a signal makes the server begin a held call again. So all the state is the name of one file. The gate moves it aside, since the agent could otherwise read it half written.
The agent renames it to `postgresql.auto.conf`, or to a name for each error. Whoever renames it first has decided. A hard link was the first plan: a rename between two names of one file does nothing, and the next statement would have truncated the real file.

The server holds its lock on the file meanwhile, so the agent now records the sizes by editing it. A proposal goes into what the primary votes with, but not into the note of what its own file has been given, or a crash would leave that node without the value for good.

Every voter that streams is waited for, up to 1 s. To demand them all would stop a change of `archive_command` while a node is down, so only the settings that hosts judge differently do.
That list assumes one build of PostgreSQL and of its modules on all nodes. With different ones, a voter that was down can still refuse a confirmed value, and the election's preference for the others is all there is.

Each rename of the server's now passes the gate, as a line of its log does. An ordinary transaction makes one only if it has to create a segment of the log. The statement also waits for the agent's next look at its server.

## Comparing

Files do not say what is in force, and `pg_settings` shows the agent's own session, with its role's and its database's defaults. A physical replication
connection has none of those, and takes `SHOW`. After each reload the agent reads two of PostgreSQL's categories there, and the custom names that any file has had. A standby is listed for reads while its digest is the primary's.

Polling would leave wrong answers just after the primary's reload. But a read already waits for a reading of the primary that is later than itself, and that now includes `pg_conf_load_time()`.
When it changes, no standby is listed until the digests are known to agree. That was not enough: a read is sent *before* its frontier arrives, and the proxy released it though the answer no longer listed that replica.
With both, 0 of 800 reads straight after a reload were wrong. One of 200 had been in a first measurement, which did not wait for the postmaster to signal all of the primary's own backends.

The brake and a promotion reload too, and must not send all reads to the primary when it is busiest. After a reload by the agent, with no edit waiting, the standbys stay listed and the comparison waits 0.3 s.

A reload on a standby alone is found by its agent's poll, so for about 0.1 s it can answer by its own settings. Closing that would take a probe behind every read.

Under Patroni the same comparison runs, and the digests travel with the lease's renewals. The agent's user may have no right to a replication connection there, so it reads through an ordinary one, again whenever its role's defaults change.
Such a default hides the server's value. `ALTER SYSTEM` is not passed on: Patroni has its own way to set a parameter everywhere, which an override on every node would defeat.

## Delayed standbys

A voter must replay everything before a promotion, so it cannot keep a delay. Refusing the setting is not possible, since `ALTER SYSTEM` has succeeded before the agent sees it. A key in the configuration
would not cover `ALTER SYSTEM` or a pause. So the primary takes a delayed standby's vote away, by the change of voters that removal uses, which leaves the arithmetic alone. A second simulation mixes delays into every other fault.

With two voters, no epoch could open while one is down. So three always stay, and a delay on one of them is an error of `holdfast check`.

A node with no vote detaches without hurry, and its queries and its pause are left alone. PostgreSQL starts a receiver only when replay has run out of log, so it follows the new primary a whole delay later. The rule that
rebuilds a standby whose log is too old would have destroyed it meanwhile. A delayed one is therefore never rebuilt until an operator ends the delay.

## The cost

PostgreSQL 18, three nodes, on a shared machine with a load of about 80 on 32 cores. Single runs.

| | Before | After |
|---|---|---|
| From the decision to the opening, median and range | 118 ms (98 to 134, of 5) | 132 ms (77 to 162, of 12) |
| Idle primary, agent and server, share of a core | 23% | 21% to 27% |

Waiting for the quorum, at a load of about 100, both versions running side by side:

| | Before | After |
|---|---|---|
| `ALTER SYSTEM` through a proxy, median and worst of 50 | 12 ms, 48 ms | 37 ms, 94 ms |
| From the decision to the opening, median of 12 | 197 ms | 192 ms |

A read costs one more column in the frontier's query. A reload costs each node two logins, and a user's sends reads to the primary until the standbys agree.
