# Which kind of failover transparency to build

## The problem

An application that cannot be changed has a transaction open, or a COMMIT in flight, when the primary dies. What can
something between it and the database do, without ever being wrong? Several products have answered this, so we read
them before designing anything. This was desk research: we ran none of them, and read the vendors' pages only in part.
The figures below are their documented defaults.

## The options

| Family | Examples | What it rescues | Why it was not enough |
|---|---|---|---|
| Reconnect and report | AWS JDBC wrapper, Fujitsu Connection Manager | The connection | The application must catch a special error and redo its work and its SETs |
| Hold unsent work | Vitess, Multigres | Requests that had not reached the server | A transaction already open is lost |
| Export and move the session | TiProxy, CockroachDB's SQL proxy | Idle sessions, in a planned move | It asks the old server for the state, and a crashed one cannot answer |
| Replay and compare, in a proxy | MariaDB MaxScale | Open transactions whose answers come out the same | It has no way to learn what became of a COMMIT in flight |
| Replay and compare, with the server's help | Oracle Application Continuity and Transaction Guard | Those, COMMITs in flight, and transactions that used clocks or sequences | It needs its own driver and server |

We chose the last two together: MaxScale's position in the path, and Oracle's rule that the outcome of a commit is
first forced and then looked up. Stock PostgreSQL has no logical transaction id, so a transactional WAL message stands
in for it. From the second family we took the bounded hold, and from the third the habit of restoring all state before
a session touches its new backend.

We found no open PostgreSQL proxy that verifies a replay on its live path. HeliosProxy advertises replay, but its own
repository said (July 2026) that the replay engine is not wired to forwarding. That is a search result and no proof.

## What their mistakes decided for us

MaxScale is the nearest design and has a public history, so it taught the most.

| What happened there | Our rule |
|---|---|
| Until 23.08 an interrupted COMMIT was replayed, and later a sent autocommit write still was (MXS-5258) | Anything that may commit is never resent without proof that it did not. That includes the Sync of an implicit transaction and strings of several statements |
| The history of session commands holds 50 and drops the oldest | State is a map of current values, so it has no history to prune. Past a limit the client gets an error |
| State changed inside a transaction is restored before its replay begins | A replay starts from the state at BEGIN, and meets each SET in its place |
| Two replays overlapped, one stalled, and one retried for ever (MXS-5355, 5359, 4540) | One recovery state machine with one deadline, which a second failure restarts |
| A client's reply was discarded as the answer to an injected query (MXS-4260) | Each backend has one ordered queue that says whose each reply is |
| A mismatch closes the connection | A mismatch is 40001 and the connection stays, since many applications already retry that |
| Reading only from replicas that a monitor has seen catch up sends a write-heavy load to the primary | Positions are fetched in shared batches, milliseconds apart, as PolarDB does |

Two more came from elsewhere:

- Vitess and Multigres buffer 1,000 requests, drain them one at a time, and do not buffer for a second failover within
  a minute. With 3,300 sessions a proxy that would refuse most of them. We hold every client, drain at the width of the
  pool, and have no cool-down.
- lib/pq turns a FATAL error or a closed socket into the error on which `database/sql` runs an autocommit statement
  again. Closing the connection on an unknown outcome would therefore cause the double write that we exist to prevent.
  So 08007 has severity ERROR and the socket stays open. It must not be 40001 either, which retry loops would repeat.

## What we gave up

Oracle's server can hand a replay the same dates and sequence values as the first run. A proxy cannot. A transaction
that showed its client `now()` or a `RETURNING id` will diverge and get 40001, and the drill counts those apart.
Equal digests prove only that the client saw the same bytes: a default that it never read may differ.

## A wrong guess

We expected `pg_xact_status` on the new primary to settle a commit in doubt. An xid whose WAL was lost is issued again,
and over 16 failovers that gave 123 wrong verdicts out of 337. Hence the marker, which carries a token of its own.

## Sources

- MaxScale: `Documentation/Routers/ReadWriteSplit.md` and the commit log of `mariadb-corporation/MaxScale`, October 2024.
- Oracle: the chapters on Application Continuity and Transaction Guard in the RAC administration guide.
- `pingcap/tiproxy`: `pkg/proxy/backend/backend_conn_mgr.go`. `cockroachdb/cockroach`: `pkg/sql/session_state.go`.
- `vitessio/vitess`: `go/vt/vtgate/buffer/flags.go`. `multigres/multigres`: `docs/query_serving/failover_buffering.md`.
- `aws/aws-advanced-jdbc-wrapper`: `UsingTheFailoverPlugin.md`. `lib/pq`: `error.go`.
- `HeliosDatabase/HeliosDB-Proxy`: `docs/transaction-replay.md`.
