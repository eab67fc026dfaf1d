# Making stock PostgreSQL keep the rules

The rules need four things of a server: it stops acknowledging when told, it says exactly where its log ends, it can be promoted
into a given epoch, and it follows without a gap. Each took more than the manual suggests. Every case here has a test on 15 and 18
in `internal/agent/postgres`.

## A torn record at the end of a segment

A test of a half-sent 3 MB record hung at the barrier. The follower had the record's head up to the end of a segment, and was waiting
for the next. After the promotion it asked the new timeline for that next segment, megabytes past the fork, and was refused ten times a
second. Worse, once the new primary had written that far, the request would succeed and the standby would acknowledge commits that it had
never received. Our 1 MB segments make this sixteen times as likely as the default.

| Way out | Cost |
|---|---|
| Restart the follower | None at all: it reads the same head and waits again |
| Zero the head on disk, and restart | Replay from the last restartpoint, on the failover path |
| Switch segments on the new primary until it is past the tear | Opens the very gap described above |
| Write the next segment with a header that continues no record | A file write; chosen |

Only the last was built. The reader then reports a broken record and goes back to its start, as it does for a tear inside a segment. It is the one place where
the agent writes PostgreSQL's own format. It copies the header from the segment before, so it knows no version's magic number.

## When is a standby settled?

The startup process sleeping in `RecoveryRetrieveRetryInterval`, with an empty `primary_conninfo`, looked like proof. Reading its loop
showed two holes. Our backend can see the new setting before the startup process does. And after stopping the receiver it goes to sleep
without a look at what that flushed last, which the primary may have counted. We did not reproduce either; both windows are
microseconds. The agent now wakes the process and wants it asleep again at the same position. The whole step takes 12 to 25 ms.

The epoch held comes from `IDENTIFY_SYSTEM`, the only thing that reports the timeline replayed. A follower that has a new history file but
has not reached the fork cannot forget it, would refuse any epoch that passed that one by, and if promoted would name it as its parent.
That one is restarted without the file.

## A sound standby that takes no connections

If a transaction with more than 64 subtransactions is open at a checkpoint and never ends, a restarted standby stays closed until more log
arrives, and a detached one gets none. We first took a start that never opens for damage. That would have copied an old primary afresh
for nothing, and after a power loss would have marked every node as damaged for ever. Such a server is now settled through a clean stop and
`pg_controldata`, and promoted by signal. It is slow, seconds in all, but it is only ever a node that has just restarted.

The same mistake had a second form: three failed starts meant a new copy, so a mistyped setting on every host would have emptied every
standby. Now only a failure that names the data does, and PostgreSQL judges the settings before the agent starts.

## Seeing every process gone

Backends call `setsid`, so there is no group to kill, and one that computes does not notice its postmaster's death. Looking for processes
by working directory fails once the directory is replaced. So every server process inherits a locked file as its standard input. The lock
says when the last is gone, and `/proc` says who holds it.

We first sent SIGQUIT and waited for the lock. With 100 backends that took 137 to 254 ms (22 stops, on a busy machine), although
all had been signalled within the first 60. That was on the path of every crash and switchover. A process that has been sent SIGKILL runs no
further instruction, so the lease is now given up when a second pass over `/proc` finds nobody new. Only a restart waits for the lock.

The first form of that killed the postmaster first, and was wrong: a backend that sees its postmaster die gives up its wait for the
standbys, and the others can then read a commit that the failover will lose. A test with a reader in a tight loop shows it. The
postmaster is now halted first and killed last. `kill -9` of the postmaster alone, the usual way to try a failover, opens the same window.
Backends learn of the death when a pipe closes, so somebody else must be a second writer of that pipe, opened through `/proc`.

At first that was the agent, and killing it together with the postmaster showed the commit in 20 runs of 20, on 15 and 18 alike.

| Who holds the pipe, or kills the backends first | Verdict |
|---|---|
| The agent | The window above |
| A helper process | One more process to kill in the same breath, and to supervise |
| Nobody: the postmaster is the first process of a PID namespace, so the kernel kills the rest | A dying process closes its files before its namespace is emptied. It also needs privilege |
| Nobody: the pipe's closing sends SIGKILL, through `F_SETSIG` | It takes one process group, and each backend has its own |
| **The backends themselves** | Chosen: 0 of 20 |

Only the first and the last were built. A backend cannot be given a descriptor, but it inherits whatever the postmaster
was started with. So the postmaster is started with a socket, and the agent sends the pipe's writing end into that socket,
where nobody ever reads it. A descriptor in flight counts as open until the last holder of the socket is gone.

We had turned the helper down because the orphans would run on until an agent came back. That was a poor reason. A whole
server runs on without its agent by design, fenced by the lease and the quorum, and orphans are fenced by the same two.
The logging collector's pipe must be left out, or that process would hold its own input open and never end.

## One standby that counts as two

`ANY 2 (a, b, c, d)` counts WAL senders that have a listed name, and two senders can have the same one. We knew that, and had set
`wal_sender_timeout` to half of `wal_receiver_timeout`, so that a silent standby's sender is gone before it reconnects. That does nothing for a
connection that is reset on the standby's side alone: the receiver is back in milliseconds, and confirms again what its old sender still shows.

We found it while checking the [witnesses'](witnesses.md) count of the quorum. On 1+4 with PostgreSQL 15, a commit that one standby had was
acknowledged about 20 ms after that standby's receiver was ended. The primary and that standby were then killed, and the commit was gone. PostgreSQL 18 counts
both senders too, but released the commit in only one of three runs. With a quorum of one there is nothing to gain from a second vote.

| Way out | Verdict |
|---|---|
| The primary's agent ends the older sender | Too late. The commit is released by the new sender's first reply |
| A connection limit of one on a role for each standby | PostgreSQL applies a role's limit to ordinary backends only |
| A `restore_command` that waits until the old sender is gone, since the server runs it before each new receiver | It would also run on the path of a failover, and hold up a detach |
| The standby's agent takes the receiver's password away once it has logged in | [Built, and lost](../experiments/standby-counts-twice). With the agent paused across the login and the reset, the commit was released again. A standby could not reconnect without its agent |
| **A replication slot for each standby, which takes one sender at a time** | Chosen. No agent takes part in a reconnection |

We had done without slots because a missing one costs a failed connect on the failover path, and a forgotten one fills the disk. Slots are not
replicated, but a standby can make its own, they outlast its promotion, and one that was never used holds nothing. So every server has them all in advance.
`pg_rewind` and `pg_basebackup` leave them out, and the agent makes them again.
A failover takes as long as before. In `holdfast drill --engine postgres --replicas 6 --faults crash-primary`, on 12 cores of a shared machine and in alternating runs,
the longest wait of 30 failovers each had a median of 130 ms (86 to 169) with the password and 129 ms (95 to 167) with slots.

A used slot keeps its position and its standby's `xmin` after the sender has gone, and on a demoted primary that `xmin` is fed back to the new one. PostgreSQL 18 also
refuses a slot that it has invalidated. Dropping and making again cures all three, and is safe, since a slot with a sender cannot be dropped. A lower `max_slot_wal_keep_size` would have
bounded a connected standby's lag with no code, but it binds the user's slots too. So the agent cuts that standby off itself, and runs a checkpoint before the slot returns.

Release 0.1.0 put an empty `primary_slot_name` on the command line, so its servers need a restart. That also tells them apart: a standby that cannot
stream for 0.2 s asks its primary where that setting came from, and does without its slot only if 0.1.0 started the server. A slot that is merely missing is waited for.

What is left, from the source of 15.18 and 18.6. A sender takes its slot before it can count. But on its way out it frees the slot first, in `ReplicationSlotShmemExit`,
and stops counting a little later, in `WalSndKill`. Likewise the count reads the senders one after another, so a process that is held up in that loop could read the old one and then the new.
Neither waits for a disk, the network or an agent. Each needs one process of the primary to stand still at that spot while a standby reconnects, which a pause of
the whole node does not give. Only [a count by name](bugs/standby-counts-twice.md) closes them. `TestAStandbyThatReconnectsCountsOnce` holds the rule.

## Smaller ones

- An idle clone never caught up: a receiver that is sent nothing new reports the segment's start as flushed. We take the replay position too.
- pgx sends a cancel request after any failed read. On a barrier that would have made it pass without the standbys, so the agent's connections cannot dial twice.
- libpq cannot bind a SCRAM login to an Ed25519 certificate, so the cluster's identity is ECDSA.
- A failed rewind meant a fresh copy. On 1+14 an overloaded new primary timed out `pg_rewind`'s connection, and a good data directory was deleted. One that cannot connect is now tried again.
- The slots keep no log for a standby that is away, since that would fill the disk. The price is that one which is away for longer than `wal_keep_size` is copied afresh.

## Not done

On PostgreSQL 15, `pg_rewind` takes a server's timeline from its last checkpoint. A primary that is deposed before its first one, minutes
after its own promotion, failed to rewind and had [every file compared](resumed-rebuilds.md), until the agent got [a rewind of its own](rewind.md). Replay lag has [its own entry](replay-brake.md).
