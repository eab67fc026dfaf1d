# Subscriptions that outlive a failover

## The problem

A subscription with default options lost rows. `get_flush_position` in `worker.c` compares an applied commit with the *local* flush position, and the worker
confirms it to the publisher, which never sends it again. It also showed such rows to readers before any standby had them. The worker sets `synchronous_commit` from its subscription's
option, off by default, with a priority above the command line's, so no setting reaches it. With the option on, it sits in the commit until the quorum has it, and sends nothing meanwhile.

## Options

The last two were built; the others were argued.

| Option | Verdict |
|---|---|
| An event trigger | Has no gap, but leaves objects in every database and every dump, and `session_replication_role` turns it off |
| A standing lock on `pg_subscription`, to hold each change until it is corrected | `ALTER SUBSCRIPTION` gives its lock back before it commits, and a database-wide `VACUUM` would wait |
| Relay the stream, and hold back confirmations | Keeps the speed, but rewrites the user's connection string, and still shows unsafe rows |
| **The agent raises the option** | One `UPDATE` of a shared catalog, for all databases. It comes some milliseconds late |
| **The proxy rewrites the statement** | Has no gap, but misses direct connections, functions, and what was there before adoption |

The update commits locally, so it works while the standbys are stalled. A worker reads the option as a transaction begins, so one that is still in an earlier
transaction is ended and starts it again. The update takes a table lock first: a dump's `ALTER SUBSCRIPTION ... OWNER TO` follows the `CREATE` at once, and could get
"tuple concurrently updated". With the lock, 200 such statements had no error.

A new primary's workers start before its epoch opens, and would confirm the end of a log that the quorum may lack. So it is promoted with `wal_receiver_status_interval = 0`,
which stops their reports, until its barrier has committed. Before that barrier the agent raises the option again, since its own commit on the old primary may not have arrived. This was read in the source; the test checks only the setting.

## Ending a worker hung the subscription

CI once waited 90 s for a new subscription's first table. A loop of `CREATE` and `DROP SUBSCRIPTION` on a direct connection showed it within seconds: the table stayed in state `f`, and
every new worker failed with "replication slot ... does not exist". `process_syncing_tables_for_sync` in `tablesync.c` drops the table's slot on the publisher, and only then commits state `s`. The agent's
raise comes up to 50 ms after a first `CREATE`, about when a small table gets there, and it ended every worker that was in a transaction. We had first suspected a lost wake-up of the launcher, or the wait for the standbys.

| Subscriptions that hung, PostgreSQL 15 and 18 together | |
|---|---|
| Before | 16 of 586 |
| After | 0 of 800 |

Reading for the same kind found two more, which were not reproduced. The apply worker waits while a table's worker catches up, and its successor does not, so it would skip that table's rows with no error. And ending a
parallel worker of PostgreSQL 18 is an error in its leader, which `disable_on_error` then obeys. So the agent now ends only a leader, only of a subscription that it has just raised, and only while no table is being synchronised.
A table's worker needs no restart: if a failover loses its copy, the state goes back with it and the copy is made again. The test holds back the publisher's answer to `DROP_REPLICATION_SLOT`, and raises the option meanwhile.

## What is left

The event trigger has since closed the first gap. Without it, the gate [stops a worker at its start](bugs/hasty-worker-without-the-trigger.md), which leaves only an option that is lowered under a running worker.

- The gap before the agent acts, for a statement that no proxy has rewritten: a median of 6.6 ms and at most 18 ms in 50 changes, and up to 50 ms for a cluster's first subscription. The change itself has just reached the quorum, so
  replication must fail within the gap. [A row is lost](bugs/subscription-confirms-unsafe-rows.md) if the agent stands still meanwhile. While tables are being synchronised, the gap lasts until the apply worker's transaction ends.
- Under Patroni, a worker that is [cancelled](bugs/cancelled-worker-confirms.md) or [terminated](bugs/terminated-worker-confirms.md) is protected only if an agent has seen it.
- A table that [has lost its slot](bugs/table-loses-its-slot.md) is left to the operator where its first copy cannot be undone safely.

The gap cannot be closed from outside the server, short of the options that were turned down. Between the user's commit and the worker's confirmation only PostgreSQL's own code runs, so the agent would need something in place beforehand that this code consults:

| It consults | Why that is no hold |
|---|---|
| The option | It is set with `PGC_S_OVERRIDE`, and the catalog is written without triggers or constraints |
| `wal_receiver_status_interval` | At 0, `send_feedback` still answers when the publisher asks, and the rows are shown all the same |
| The number of worker slots | Changes only with a restart, and would not stop a worker that runs |
| Locks | A worker that runs takes none to read the new option |

A client that bypasses the proxies can turn `synchronous_commit` off for its own commits too.

## Under Patroni

The option is in the catalog, which Patroni does not manage, so the observing agent runs the same watch, and the proxy's rewrite needs no agent. The watch starts only once the epoch has opened: a primary that is refused for an old
disk must not be written to. Silencing a new primary's workers takes a setting at its promotion, and that is Patroni's. [It is not needed there](bugs/archive-hole-under-patroni.md#two-quick-failovers-and-a-subscription-no-bug).

## The cost

One worker applies one transaction at a time, so it now manages one for each wait. PostgreSQL 18, three nodes, on a shared machine with a load of about 75 on 32 cores:

| Transactions a second | Before | After |
|---|---|---|
| Of one row, two runs | 34,000 and 45,000 | 660 and 720 |
| Of 100 rows | 1,900 | 450 |

That is the price that any single client pays for a safe commit. A publisher with more small transactions than that needs several subscriptions. While one exists, the
agent's look every 5 ms took the idle primary from 26% of a core to 36%, and a promotion costs one more login, which was not measured.
