# The built-in database

## The problem

The demo had to run with only Go installed, on a database that the proxy cannot tell from PostgreSQL. That is
stricter than it sounds. The proxy leans on when an error arrives (at Bind, or after the RowDescription), on
what is skipped until Sync, and on a commit being invisible until the quorum has it. So the target was exact
behaviour on a small subset, and 0A000 outside it.

The aim was a few thousand lines. It came to about 10,000 without tests: 3,700 for SQL, 2,000 for the store and
log, 1,600 for the protocol and settings, 1,300 for types and 1,400 for replication and the adapter. Less than
that would serve pgbench and the drill. The rest is there because `holdfast up` starts this engine by default,
so people will point their own drivers at it.

## Decisions

Except where figures are given, these were settled by argument, and the other option was not built.

**A transaction is one log record, and a snapshot is a position in the log.** PostgreSQL logs as it goes, and
needs xid status, snapshots as xid sets, and undo by invisibility on standbys. Here a version carries the end of
its commit record, and "visible" is one number. The primary raises it to the quorum's position and a standby
raises it as it replays. Several of PostgreSQL's traps then cannot happen: a cancel or a terminate cannot show
an unreplicated commit, a flushed position is never inside a record, and a marker that is in the log has
committed. That is also a limit. **A drill that passes on this engine says nothing about those traps**, so they
are tested on PostgreSQL. The other price is that a huge transaction is one huge record (see below).

**Only what the primary has synced is sent.** Sending earlier would overlap the two syncs and should nearly
halve a commit's latency. But a standby could then show more than the primary's flushed position, which the
proxy takes as a bound on what any replica has shown.

**One lock table for names, rows, unique keys and advisory locks**, with first-come queues. One search then
finds any deadlock. It runs after `deadlock_timeout`, because on a hot row with hundreds of waiters a search at
every wait would be quadratic under the table's mutex.

**Every schema change makes a new table and copies the rows.** Adding a key, a check or a column is then the
same code as INSERT, rollback is popping one version of a name, and readers need no table lock, so a standby
has no recovery conflicts. It logs the table a second time: `pgbench -i` spends about 40% of its time on its
primary keys.

**A diverged node is copied, never rewound.** Redo-only records cannot be undone, so a rewind would mean
cutting the log and loading the checkpoint again, and would fail whenever the checkpoint is past the fork. The
copy is the checkpoint format sent down a socket, and costs about as much as that load.

**Errors travel as panics** up to the message that caused them. Any node of an expression can fail, and
returning errors would have put a check after nearly every call in the compiler.

**A node takes no clients until it has caught up or been promoted.** A restarted primary holds commits that
may be lost. PostgreSQL would show them to a direct connection; refusing cost one flag.

**Waiting commits each have their own channel.** A profile showed 13% of the server's CPU in `select`, with all
waiters on one shared channel. Updates went from 41,000 to 45,000 a second to 50,000 to 55,000
([experiments/builtin-wakeups](../experiments/builtin-wakeups)).

## What the comparisons found

The 53 recorded transcripts within the subset matched on their first run. That was false comfort: none of them
has a default or a check, and every such table failed with an internal error until the demo tried one.

Random SQL, sent to both PostgreSQL and this database, found what reading had not:

| Difference | Cause |
|---|---|
| Binary numerics had extra zero digits | The driver library's encoder pads. Both forms are valid, but the bytes differ. |
| Some large floats printed differently | Go's shortest form may lie exactly between two floats, as `1e+23` does. PostgreSQL's never does. |
| Column names under CASE and casts | PostgreSQL ranks names by strength. |
| 23505 where PostgreSQL waits | A unique check waits for anyone who is updating the other row, even if the key stays. The fix also made locks on removed keys unnecessary. |
| `ON CONFLICT DO NOTHING` under repeatable read | It needs the conflicting version to be visible, not just the row. |
| 23505 for 40001 | Repeatable read can see two rows with one key, and the index gave the newer first. |
| The isolation level changed inside a savepoint | A missing check. |

The last four came from programs in which two sessions take turns. A 5 ms `lock_timeout` turns "would wait" into an error
that can be compared, so those programs need no threads and repeat exactly.

After the fixes, 100 new seeds (200,000 statements on each of 15 and 18) gave no difference. Errors are compared
by SQLSTATE only. The generator lets a statement fail in at most one way, since SQL leaves open which of two
errors comes first.

The drill passed with every fault on 1+2 (36 failovers) and on 1+6 (39).

## A needless failover

In two of nine benchmark set-ups, the agents replaced a healthy primary during `pgbench -i -s 20`, because it
"did not answer" for a second. The position in the log showed that it was committing the copy of a 210 MB table.
Both were the first runs on a new virtual machine, where touching fresh memory is slow.

The first guess was the garbage collector waiting for a long copy that cannot be preempted. Its trace on a warm
machine showed no pause over 9 ms, so that is unproven. The plainer cause was that the status call took two
mutexes which the commit held while it copied the record into the log's buffer. Both are gone: status takes no
lock, and a large record is handed to the log without a copy. On another new machine, six set-ups of six then loaded
without a failover. Only the first of those met fresh memory, so that is support rather than proof.

## Throughput

The figures come from `go test ./internal/agent/builtin -run '^$' -bench Engines -benchtime 1x`. With all nodes on one 32-core machine and one
disk, it did about twice PostgreSQL's single-row updates on 1+2, and matched it on TPC-B, where both wait for
syncs while they hold a hot row. **1+6 did not carry 60,000 writes a second there**: 42,000 straight to the
primary, and 36,000 through six proxies. With 384 clients that is 9 ms a commit, while seven logs share the
disk. Separate machines were not tried. Neither was preallocating log files, which would spare each sync a
change of the file's size.
