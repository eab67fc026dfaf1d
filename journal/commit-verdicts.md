# Giving a verdict on a commit in doubt

**Decision.** The primary's agent fences the backend, commits a barrier, and looks for the commit's marker in the WAL
with `pg_walinspect`, borrowed inside a transaction that is rolled back. Doubts share barriers and scans.

## The problem

When a connection breaks during COMMIT, "not committed" leads to a replay, so a wrong "no" runs a write twice and a
wrong "yes" loses one. Earlier trials on 337 such commits had shown `pg_xact_status` alone wrong 123 times, because a
new primary reuses lost xids, and a rule on LSNs wrong 3 times. A rule on the next xid at the fork was right, but needs
the xid at the proxy before the commit is sent, which costs an autocommit statement a round trip. A marker costs none.

The marker holds the top-level xid, since its own record carries a subtransaction's. A marker that survived reserves
that xid, so `pg_xact_status` is true for it. That spares parsing commit records.

## Where the scanner lives

| Option | Why not |
|---|---|
| The extension, installed in `postgres` | That may be the application's database; it shows in dumps |
| A database of our own | It shows in `pg_dumpall`, and an adopted cluster would need it created |
| A `pg_temp` function with a declaration of our own | It would break silently if a release changed the C function's columns |
| Reading WAL files in Go | Faster, but a second WAL reader to keep right for every release, on the path where wrong is worst |
| **`CREATE EXTENSION`, scan, `ROLLBACK`** | Chosen. No other session ever sees it |

Only the last was built, and at first it had a fault: a second scan waited on the extension's name until the first had
rolled back, so a long scan delayed every short one. Now the extension is borrowed once, only to read how it declares
its scanner, and each scan declares that as a `pg_temp` function in a transaction that it rolls back.

## What it costs

`BenchmarkResolve`: milliseconds until the last verdict, barrier included, on PostgreSQL 18 without standbys or
fsync. Medians of three runs on an otherwise idle 32-core AMD EPYC virtual machine.

| Marked commits in the range | Log | 1 doubt | 400 doubts at once |
|---|---|---|---|
| 400 | 0.14 MB | 7.6 | 49 |
| 3,000 | 1.1 MB | 22 | 70 |
| 60,000 | 21 MB | 367 | 806 |

A burst costs two or three scans, because the first doubt goes alone and the rest wait for it. Keeping a scan's markers
for later doubts would save that, but the proof of completeness would then span scans, so it was left out.

A proxy notes a safe position at most some 25 ms before it sends a commit, and a scan for an earlier epoch ends at the
new epoch's first barrier, so the usual scan is the middle row or less, whatever the database's size and however busy
the new primary. A statement that ran for a second at 60,000 commits a second is the last row. Scans above 32 MB take
their own lane, so that they delay nobody else.

The first version made one HTTP/1.1 call a doubt, each with its own TLS handshake. 400 doubts in the first row took
109 ms that way, against 49 ms over one HTTP/2 connection (on an overloaded machine, 559 against 69). That connection is opened to every agent ahead of
need, and the agents keep their SQL connections open on standbys for the same reason.

## Never a verdict without proof

- The scan must see the barrier that ends its range. That also proves that marker records are still described in the
  form that we parse; otherwise a change in PostgreSQL's wording would turn every verdict into "not committed".
- A cancelled wait for standbys ends in a warning and a success, so a barrier that saw a warning has failed.
- The lease is checked after the work as well as before.
- When a shared scan finds its WAL gone, each doubt is scanned alone, so that one old doubt cannot spoil the others.

Two starting points would have given a needless 08007. A standby's flush position can lie in the zeros after a segment
switch, where no scan can start; the scan then restarts from the segment's beginning. And it can lie inside a record
that was never completed, beyond the fork and even beyond the new primary's barrier. The marker came later still, so
that is a proof of "not committed".

## Fencing on a live primary

A signal to a backend that waits for its standbys shows an unreplicated commit to everyone. So the marker takes an
advisory lock, and signals are sent under a try-lock on it.

That was not enough. Cut the connection between the marker and the COMMIT, and the backend sits in `ClientRead` holding
the lock for ever; the client got 08007 after 10 s. A deferred check that waits for a row lock does the same to a cancel.

| Option | Why not |
|---|---|
| Look at the wait event, then signal | The COMMIT can arrive between the two |
| `idle_in_transaction_session_timeout` | It is armed only at ReadyForQuery, which this backend has not sent |
| TCP keepalives | A middlebox may keep the server's side alive |
| **SIGSTOP, look, signal, SIGCONT** | Chosen |

A stopped process cannot move between the look and the signal, and on waking it acts on the signal before it reads on.
This needs the agent to see the server's processes and be allowed to signal them; where it is not, it waits as before.
A test races the COMMIT against the fence 60 times, steering the delay so that each side wins, and compares every
verdict with the table.

The SIGCONT was at first only deferred, so an agent killed in between left the backend frozen with its locks. Now the kernel sends it: the backend is made
the owner of a pipe that only the agent holds, with `F_SETSIG` set to SIGCONT, and the pipe's closing is the signal. That is nine system calls, on a path that takes a login.
A test kills the holder on 15 and 18. The others were only argued. A sweep by the next agent needs there to be one. `ptrace` also lets go at death, but most distributions allow it only on one's own children.
A timer would cover an agent that is frozen too, but that agent could then wake and signal a backend that has gone on to commit. A frozen agent loses its lease, so its server is deposed anyway.

A statement that commits by itself takes no guard. It is not signalled while it is seen waiting for standbys, but for
it the gap between the look and the signal remains.
