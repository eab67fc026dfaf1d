# A client can cut short the wait for the standbys

PostgreSQL hides a commit while it waits for the standbys. A cancel, a terminate or `synchronous_commit = off` ends that, and
everybody sees rows that a failover can lose. The committer itself was covered by a barrier. Other sessions were not.

| Form | How it was seen |
|---|---|
| A procedure under `statement_timeout`, or one that sets `synchronous_commit` | With the WAL senders stopped, a second client counted a row, which a failover then lost |
| A plain COMMIT under a 1 ms `statement_timeout` | The server logged "canceling wait for synchronous replication" for 11 of 38,667 |
| A deferred trigger or a `WITH HOLD` cursor that sets `synchronous_commit` | They ran after the marker, which had set it |
| `pg_cancel_backend` or `pg_terminate_backend` on a committer | It is the statement's purpose |

All figures are from PostgreSQL 18, 1+2 nodes and 2 proxies, on a shared 32-core machine at a load of 40 to 100. Latencies are
medians of five alternating 2 s runs of `experiments/visible-commits/measure.sh`. Differences under about 1 ms are within its noise.

## Timeouts: the marker lifts them

The timer is stopped before a commit begins, but one that fired after the last check for interrupts is still pending in the wait.
So the marker sets `statement_timeout` to 0 for its transaction, and no timer runs from then on. `lock_timeout` goes too: a commit
with a NOTIFY takes a lock, with the same gap after it (argued, not seen). `transaction_timeout` does not end the wait, which a test holds on 18.

Twelve clients under a 1 ms timeout had 3 waits cut in 25,892 commits before, and none in 20,758 after. That is too few to prove it, and the
argument carries the rest. **Cost:** 1.1 µs of the server's time for each commit (4.2 to 5.3 µs for the marker's settings and lock, in a loop).

## Deferred triggers: ahead of the marker

`SET CONSTRAINTS ALL IMMEDIATE` goes first if a statement may have deferred something, or the transaction has changed the schema.
Three details keep it like a direct connection. A commit runs triggers without `statement_timeout`, so that is lifted first. It
runs them with `lock_timeout`, so the marker must come after. And outside a block both statements make the server log a warning,
so an implicit transaction is made a block. **Cost:** up to four small statements in the same packet; 1.93 to 2.08 ms for an insert, within the noise.

That alone was not enough: a trigger can say `SET CONSTRAINTS ALL DEFERRED` and queue another. A cursor cannot be run early at all. Both take the next path.

## Everything else: the fleet holds replies on demand

| Option | Outcome |
|---|---|
| Always hold the primary's replies | Argued. Every statement in a transaction would pay what the last row below shows |
| Lift timeouts and refuse signals around such statements | Argued. It changes what they do, and a procedure can still set `synchronous_commit` |
| A flag in the frontier request, held while the proxy repeats it | Argued, and its fields were already in the frames. When the flag stops, the agent cannot tell a finished statement from a frozen proxy. A restarted agent would not know whom to wait for |
| An advisory lock on the backend, which the agent looks for | Argued. It needs no file, but costs a round trip, shows in `pg_locks`, and the statement can release it with `pg_advisory_unlock_all` |
| A call that names the backend | Built |

The proxy opens an *exposure* for its backend. The agent makes an empty file for it, says Hold with a serial number, and has every
proxy ask now. It grants once each has quoted the number or its last lease without Hold is over. The exposure ends when the proxy says
so or the backend is gone, never by the clock. The agent then waits for the commits under way, since a signal may not have acted yet,
and commits a barrier. Under Patroni a restarted agent opens a new epoch while the procedure runs on, so the files belong to the server and not to an epoch.

The simulation in `internal/commitmode` freezes, cuts and kills proxies and restarts agents, and catches each of eight broken rules. It found
one real fault: a connection first answered at the agent's time zero was never waited for. It did not find a schedule against a ninth,
taking any quoted number for the present one, which has a test of its own.

A wrong guess: holding that never ended in a test was put down to an end overtaking its own request. The cause was the test's open
transaction. That race is possible all the same, so the agent now remembers ended exposures for 10 s.

| Cost | Before | After |
|---|---|---|
| `CALL` of a procedure that commits, one client | 3.1 ms | 5.5 ms |
| The same, eight clients | 4.6 ms | 9.3 ms |
| Another client's BEGIN, UPDATE, SELECT, COMMIT while one runs | 2.7 ms | 6.4 ms |

The last row lasts as long as the transaction does, so for all of a `CREATE INDEX CONCURRENTLY`. That is the price of not narrowing P7.
A silent proxy adds one lease to the first such statement, and an agent that has just started up to a second.
