# A gate on the server's log

## The problem

Three bugs had one shape: the server takes an unsafe step by itself, sooner than any agent can hear of it.

| Step | Bug |
|---|---|
| A cancel ends a commit's wait, and everybody sees the commit | [Shown, and then lost](bugs/direct-connections-cut-waits.md) |
| The same in a subscription's worker, which then confirms it | [The row is lost](bugs/cancelled-worker-confirms.md) |
| A standby's new WAL sender starts while its old one still counts | [One standby makes a quorum of two](bugs/standby-counts-twice.md) |

We had written that the server keeps no trace of a cut wait. It does: it logs a warning, and only then shows the commit. With `log_replication_commands`, a sender logs too before it takes its slot.
A write can be made to wait, by seccomp's user notifications, with no root and no module. So `internal/agent/loggate` is the postmaster's parent, and each write to standard error waits for it.

## What to go by

The first design was a prototype. The others were argued, and the last was built.

| The gate knows a cut wait by | And lets it go after | Verdict |
|---|---|---|
| The line's text | A file appears | It showed that the hold works. But the text depends on `lc_messages`, the prefix and the format, and a client can have any text logged |
| The same | The agent has committed a barrier | It needs a protocol between an old gate and a new agent, and nothing goes on while the agent is down |
| The process's title | A barrier of its own | It needs the password. A login is refused during a shutdown, and waits for ever if the held commit has locked a catalog. Whoever cancels all waiters cancels the barrier too |
| **The title, and the process's own variables** | **The server has marked that very wait as complete** | No login, no log written, no agent, and the server's own rule for the quorum |

The last rests on an order in `SyncRepWaitForLSN`: the warning comes before the process leaves the queue. While it is held it is a waiter like any other, and a sender sets its `syncRepState`.
The gate finds `MyProc` among the symbols that the server exports for modules. It finds the field by looking for the position that the title names, followed by a valid state, so it knows no offset, and notices if a release moves them apart.
They are neighbours in 15, in 18 and in the development branch. It only ever reads.

**A wrong guess:** that no client's text can end a title. An autovacuum worker's ends with its database's name, and `x waiting for 0/0` would have matched zeroes. So the process must also be holding off interrupts, as a commit does.

## Senders

A new sender's command is in `debug_query_string`. The gate remembers the last process for each standby's slot, and lets the next go on once that has gone.
A third sender may have counted the old one and be about to count the new one. It counts under a lock, so it is enough to have seen each other sender's `InterruptHoldoffCount` at zero since.
A server's first sender for a slot is not held, so a failover waits for none of this.

To hold for as long as the former sender lives was the first plan. Of two held senders, one whose receiver had gone would then have stayed for ever, and `DROP DATABASE` waits for every process. So after 50 ms the new one is terminated, and the standby tries again as it always did.

## A part that can fail

| The gate | Then |
|---|---|
| Is killed | The kernel kills the postmaster, and the agent fails over. The server has inherited the listener's descriptor, so what was held stays held. Otherwise the kernel would fail those writes, and the commits would show |
| Gets SIGTERM, SIGINT, SIGHUP or SIGQUIT | Nothing. Those are sent by name, and meant for an agent |
| Is stopped | Whatever logs waits, until the agent wakes it at its next status, within 50 ms |
| Is refused seccomp or the server's memory | The server runs as it did without one, and the status says so. A refusal to start would have stopped clusters that work, for a rare bug |

On three nodes under four writers, with every statement logged, the gates of the primary and of a standby were each killed three times and stopped three times. No client had an error, and all 22,070 acknowledged rows were there.
The longest wait was 0.21 s when the primary's was killed, and 0.04 s otherwise.

The drill found one deadlock. The gate also holds a primary's `ALTER SYSTEM` until the agent's status has seen it, and that status ran one itself, to give a promoted standby its delay back. The new primary was deposed a second later. It now edits the file: `TestAPromotedStandbyGetsItsDelayBackAndKeepsAnswering`.

The prototype made a held process deaf to signals, which takes Linux 5.19. It is better without: the server's handlers restart the write, and an immediate shutdown is not held up.

The postmaster is no longer the agent's child, so its end is watched through a pidfd. That is as quick, and now also after an agent's upgrade.
The first version reported the postmaster's id on descriptor 3, through which a trial below a private folder reaches its files. `TestUpRestartsStopsAndReopens` found that.

## The cost

One PostgreSQL 18 with `fsync` off, on three cores that it shared with `pgbench -M prepared -c 8`, on a machine at a load of 50 to 80. Medians of five alternating runs of 2 s:

| | Without | With |
|---|---|---|
| A line from `RAISE LOG`, in a loop | 3.3 µs | 60 µs |
| `-S`, a second | 76,300 | 73,400 |
| `-N`, a second | 13,500 | 14,400 |
| `-S` with `log_statement = all` | 60,200 | 29,500 |

The middle rows are within the noise, which was 15%. The gate has 7 MB of its own.

| Change, by itself | A lone line | `-S`, all logged |
|---|---|---|
| The first version | 19 µs | 20,000 |
| Two variables are read before the title | 14 µs | 16,800, so no gain beyond the noise |
| Without `SECCOMP_USER_NOTIF_FD_SYNC_WAKE_UP` | 55 µs | 32,100 |

That flag has writer and gate take turns on one CPU, and so seems to draw every backend there. A busy server matters more than a lone line.

## What it does not replace

Patroni starts its own servers, a superuser can silence the log, and a server that was running before the upgrade has no gate. So these all stay:
[exposures](cut-waits.md), which also cover `synchronous_commit = off`; the turnstile, which also notes how far a table is whole; stopping a worker that waits long; and counting standbys by name with four nodes or more.
Only the last costs ordinary work anything. It also catches a second connection under a standby's name that uses no slot, which the gate does not see.

A wrapper for Patroni's `postgres` was argued and not built. Patroni takes the process that it starts for the postmaster, and where Yama is on, only an ancestor may read the server's memory. It would also protect only those who set it up.
