# From the primary's death to the first write

**Decision.** Carry spare segments over by renaming them, detach during the claim, and take from the path every read, login and fsync that no rule needs.
Replace a host that gives no sign of life after 0.5 s. Begin an epoch in the last one's commit mode. No rule of safety has changed.

**How far to trust the times.** All are from one machine of 32 cores that was shared, with a load average of 35 to 280. PostgreSQL 18 ran as 1+2, with three proxies.
The old and the new build alternated. The new one, commit 64e320b, also has a warm successor and shares more plans, which bear on the
longest wait but not on the steps before the opening. Nothing here was measured on separate machines. Prefer the counts.

## The path

Fsyncs are from `strace` of the agents and the servers. Round trips between hosts are counted from the code. Both count only what the next step waits for.

| Step | Round trips, before | after | Fsyncs, before | after | What changed |
|---|---|---|---|---|---|
| The agent sees its server dying, and asks the others | 1 | 1 | 1 | 0 | Its state is no longer synced first |
| The claim | 4 | 2 | 1 | 1 | No read ahead of the write |
| Call, detach, vote, appoint | 1.5 | 1.5 | 2 | 0 | The detach begins before the claim, and its login runs beside it |
| Promotion | 0.5 | 0.5 | 17, and one for each spare segment | 17 | Spares are renamed |
| A follower connects, and the barrier commits | 10.5 | 8.5 | 7 | 7 | It streams from the new timeline only, and its login hashes once, not 4,096 times |
| The record opens | 4 | 2 | 1 | 1 | As for the claim |
| The first verdicts | 2 | 1 | 2 | 0 | Their barrier has committed beside the opening one |
| **In all** | **23.5** | **16.5** | **31** | **26** | |

Of the 26, PostgreSQL does 22, of which one is for each database. Two are etcd's, and two are for the follower's history file. Six of the round trips are the follower's login.
The rules by themselves need about nine: the poll, two writes to etcd, the vote and its result, the barrier, and the word to the proxies.
The path still starts three processes, which are the replication login of the detach, the receiver and its sender. It polls for the death every 10 ms, and the server about every millisecond while it detaches and is promoted.

Milliseconds after the kill, median of five, at 500 operations a second, with the data in memory so that others' writes to the disk do not count:

| | Decided | Claimed | Elected | Promoted | Barrier | Open | Replays over | Longest wait |
|---|---|---|---|---|---|---|---|---|
| Before | 7 | 16 | 36 | 51 | 88 | 97 | 115 | 212 (180 to 400) |
| After | 8 | 15 | 29 | 42 | 67 | 76 | 86 | 133 (100 to 133) |

The saved round trips and fsyncs cost almost nothing there, so they do not show. The smaller changes were not timed one by one. Single traces gave:

| Found | Then | Now |
|---|---|---|
| The first scan of the log ran on whichever connection was free, not the one that had been warmed | 27 and 29 ms | 4 and 7 ms |
| Its verdicts waited for a barrier of their own | 3 to 11 ms | None |
| After a restart of the server, the agent's pools kept their dead connections until the promotion | 3 or 4 logins, and as many cancel requests | None |
| The opening waits for the old agent to find its server's processes, among all of the host's | Up to 140 ms, among thousands | It stops when the lock is free: 68 ms. It then tells the others at once, not with its next answer |

**Why the state need not be synced.** It is believed only while the server that it names still runs, and until then the kernel has it. Its directory was never synced, so the rules
already allowed for an old or a lost one. Only a discarded log must be remembered, and that is still synced first. The simulation now loses the other states in a power cut.

**Why a standby may detach early.** Detaching only ever withholds acknowledgements. It is done when the primary has itself given up, or a quorum agrees and the lease has run out. If etcd
is down and the primary returns, the standby follows it again. A delayed standby waits for the election, since it would lose its delay.

**Only argued:** to let followers connect while the winner is still a standby, which would hide the login. They would receive the winner's torn record beyond the fork, and report it as flushed.

## Spare segments

At a change of timeline PostgreSQL keeps ten recycled segments and deletes the rest, with an fsync each. With 1,000 on each standby, on the disk, two runs:

| | Promotion | Longest wait |
|---|---|---|
| Before | 769 and 927 ms | 1,195 and 1,254 ms |
| **Renamed into the new timeline** | 67 and 47 ms | 162 and 148 ms |

A file gets the *next* segment's name, under which its old pages can never pass for log, so none has to be read. A torn record and its cap are left alone.
At first a follower renamed its own once the winner was promoted. In a busy spell that took 179 ms, after the winner's 155. Now the winner's first heartbeat names the fork, and both rename at once.

**This still grows with the log:** 27 µs a file, so 0.2 s if a whole `max_wal_size` of 8 GB lies spare. These would end that, and were only argued:

| Option | Against it |
|---|---|
| `wal_recycle = off` on standbys | Each megabyte then costs the receiver a new file and three fsyncs, while commits wait |
| The agent removes spares while the standby streams | An agent that pauses between its look and its rename could take away a segment in use |
| A follower renames them beside its receiver | PostgreSQL finds a name free, syncs, and then renames over whatever has come there |

The promotion also reads the directories of the log and of each database, which only PostgreSQL could change. Its checkpoint runs in the background and was left alone.
[The seal](sequence-seal.md) is bounded, and was over before the opening in every trace that we read.

## The catalog

Under an application's traffic the first statements waited 120 ms after the opening, for looks at single names that took 7 to 30 ms each.
[We had each standby keep a copy](../experiments/catalog-copy), so that the winner had the whole catalog about 15 ms after the opening. Meanwhile the new primary had learnt to vouch for
a small catalog by what is newer than the proxy's copy. Against that, the replays were over 8, 10, 14, 33 and 36 ms after the opening with the copy, and 8, 8, 10, 17 and 37 ms without. So the copy was dropped.
It might pay on a large catalog, which was not tried. One part was kept: a large catalog is read once, and not again under the lock that looks need, unless it has stirred meanwhile.

## A frozen host

[A shorter timeout](failure-detection.md#a-shorter-default-looked-at-again) had failed on a starved primary. But a starved host is late with some things, and a frozen one does nothing. So a standby gives up after 0.5 s only if:

- no heartbeat has come, and none of late took over a third of that time (otherwise it waits three times the longest gap);
- no log has come;
- the server has not answered a *knock*, one request for encryption that needs no login;
- and the standby has itself been running.

| The host is stopped, three times each | Decided | Longest wait |
|---|---|---|
| Before | 965 to 1,003 ms | 1,274 to 1,308 ms |
| After | 474 to 509 ms | 643 to 686 ms |

`starve-primary.sh` ran once with 8 busy loops for 100 s and once with 24 for 50 s, on a core that others used too. The new rule never fired. The old one did in both runs, when the
agent had not run for 2.6 and 1.3 s. So starvation can still cause a failover, as before. Those runs are short.

**The price:** a host that stops altogether for 0.5 to 1 s used to cost a pause, and now costs a failover and a rewind. No rule can both tolerate that and end the wait in 0.75 s.
A `failure_timeout` above 1 s turns the rule off. To ask the host's kernel was only argued: it answers for stopped processes as it does for starved ones.

## The commit mode

The [agreement](commit-mode.md) waits for leases that let proxies release replies, and at the start of an epoch there is none. So the usual first step, taken before the first answer, turns the mode on
at once, and no rule is new. The keeper tells the proxies what its policy knows, and they pass that on to every agent. A wrong or missing word costs only speed.

Under a flood of single writes, commits stopped waiting with the first frontier, in both failovers at which that mode was known to be on. Starting from `sync` it took 430 to 2,200 ms more, or did not happen within 2.5 s.
The longest waits did not differ by more than their noise: 290 and 398 ms, against 286 to 669. If the flood has ended meanwhile, the mode stays on for 2 s and up to 4 MB of padding is written.

## An idle agent

Half of its time was in Go's scheduler and its monitor thread, which run whenever the process wakes. A switch of threads costs about 60 µs on this virtual machine. So we cut the wake-ups: a calm node does not tick,
the server is read along with the heartbeats, only a primary that writes is polled for its death, etcd ticks every 50 ms, and an idle proxy asks for the frontier every 100 ms.

| Share of a core; switches a second | The primary's | A standby's |
|---|---|---|
| Before, two runs | 27% and 28%; 4,100 to 4,700 | 16% to 20%; 2,900 to 3,200 |
| After, three runs | 16% to 17%; 2,600 | 9% to 11%; 1,500 to 1,700 |
| The same with `GOMAXPROCS=1`, not kept | 12%; 1,900 | 7% to 8%; 1,200 |

**The aim was 2%, and is missed.** That allows about 25 wake-ups a second here. The heartbeats alone are 20, etcd has 40, and each proxy adds 5. A lease that lengthens while
the cluster is idle would do it, and would lengthen the first failover after a quiet time. The primary's queries for its position under load are unchanged: to space them would delay every read.
