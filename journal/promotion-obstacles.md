# A promotion that no setting can stop, and rehearsing it

Four ordinary settings stopped or slowed a failover, and the cluster looked well until then. We went through the path for what else it leaned on.

| It leaned on | What broke | Now |
|---|---|---|
| No warning on the barrier's connection | A stale collation version warns at each login, so no epoch opened. Nearing wraparound warns at each xid | Only a warning from `syncrep.c` counts. Its text is translated, and its SQLSTATE is the general one |
| English messages on standard error | With `logging_collector`, a standby that takes no connections stayed "starting" for ever | The doorbell, below |
| The same, to blame a failed start on the data | Damaged data was never rebuilt | The start is repeated with a log of the agent's choosing |
| An awake WAL summarizer | With archiving, promotion waits for it, and it sleeps for up to 30 s | It is signalled at each poll |
| The 15 s timer that logs running transactions | The other standbys kept the dead primary's table locks | 16 and later log the list on request. On 15 the background writer is woken, or a server under 20 s old that holds such locks runs a checkpoint. No test waits for a server to be old enough for the first |
| Two lists of session settings, and none for `pg_rewind` | `transaction_timeout`, `role`, a missing preload library; 315 ms of JIT in a rewind on 15 | One list for the agent, its services and its tools |
| A free connection | The barrier logged in anew | Two sessions are kept open on a standby |
| A reload being obeyed | One unknown name in `postgresql.conf` makes the server ignore all its files, so it never detaches | The agent includes that file's last sound settings in its place |
| Its own login | `NOLOGIN`, an expiry, or closing or dropping the database `postgres` | The primary's agent undoes it |
| Seeing who holds replay back | A role with `track_activities = off` shows no transaction | Those sessions are ended too. Found by reading, and not tested |
| No `recovery_end_command` | Promotion waits for it | It is set empty, unless there are [kept files](unlogged-tables.md) |

## Has a starting standby run out of log?

It takes no SQL, and a wrong yes is dangerous, since the node would vote with less log than it has.

| Way | Verdict |
|---|---|
| Force the log's language and destination | Takes away settings that most servers have |
| Watch the startup process sleep, in `/proc` | It also sleeps for the checkpointer and for an apply delay |
| A `restore_command` that leaves a mark | Exact, but a shell for each 1 MB segment that is replayed |
| **Give it a primary to call: a socket of the agent's** | Chosen. It calls only when it has run out |

Only the last was built. The socket answers 57P03, after which libpq tries its next host, so a rebuild lists the real primary second and is counted the same way.
Whether such a server is consistent comes from `pg_controldata` and `pg_waldump`. They look only at the last timeline, so a hole in an earlier one shows only when its promotion fails.

Turning `summarize_wal` off for the promotion was argued and dropped: `ALTER SYSTEM` outranks the agent's file, and the summarizer would come back to a segment that has been renamed.

## The rehearsal

Every 5 s, and 0.6 s after it begins to follow, a standby's agent logs in both ways and tries each harmless step. A list of bad settings would know only the faults that we had met.
The result does not enter elections: the longest log must win, and a check that is wrong should not be able to stop a failover. It takes 40 ms (32 to 57, 21 runs on 18), with two logins and one `fsync`.

## Cost

A promotion has four or five more queries, and one login fewer. In `holdfast drill --engine postgres --faults crash-primary --rounds 8` on 15, in alternating runs, the median of the longest wait
was 214 and 199 ms before, and 217 and 157 ms after. The machine was shared, at a load of about 50 on 32 cores, so that shows no more than that the cost is within the noise.

## Not done

- A standby frees only the locks of transactions older than the oldest running one. A prepared transaction that is older still keeps the dead ones' locks there until it ends, and the standby [serves no reads](bugs/dead-locks-on-a-standby.md) meanwhile.
- A lock on a system catalog that a dying `VACUUM FULL` leaves on the standbys can hold up the agent's own queries.
- The agent cannot restore its role's password or `SUPERUSER`. The rehearsal shows either.
