# Outliving the proxy's process

**Decision.** A keeper holds a copy of each client's socket and the worker's shared memory, and carries no traffic. The worker checkpoints each
session there once a turn. A crash and an upgrade both give the next worker a socket and a checkpoint. [The manual](../docs/keeper.md) says what clients get.

## The problem

A fleet has many proxies and one primary, and a proxy's death had come to hurt more than the primary's. Under real applications a kill failed 3.9 web requests,
against 0.7 for a crash of the primary. Of 112 enqueues that were reported as failed, 25 had committed, so [a retry wrote twice](bugs/proxy-dies-with-a-write.md).

## The options

A throwaway prototype, with simple queries over TLS on four busy cores, gave the processor time for a request in µs (median and range of 11 runs).

| Design | 64 clients | One client | |
|---|---|---|---|
| Unprotected | 28 (22-38) | 62 (29-72) | |
| **A keeper, and the kernel's counts** | 27 (19-36) | 58 (36-78) | Chosen. It adds no system call to a request |
| The same, reading with `MSG_PEEK` | 28 (22-37) | 61 (31-95) | One more call, for nothing |
| A front process that relays | 33 (27-44) | 120 (68-184) | Its own death still drops everyone |

`TCP_REPAIR` can move a connection to another host, but needs `CAP_NET_ADMIN` and an address that moves, and from a stale copy every busy connection hung. A host's loss stays a limit.

## What makes it safe

1. **Checkpoint, then send.** The loop already wrote every socket at the end of its turn. Now every checkpoint is written before any socket, so a turn that dies halfway has
   not happened, except for its reads. That one ordering covers both replies and commits, and no step of the relay had to be made atomic.
2. **Read into shared memory, and believe the kernel.** A process can die between a system call and its note of it; in the prototype the worker's own counts were behind 293 times in 1,967 kills.
   Bytes read are `tcpi_bytes_received` less `SIOCINQ`, and bytes written `tcpi_bytes_acked` plus `SIOCOUTQ`. The client's FIN counts as a byte. A connection that was reset, or that the proxy has closed, is not taken over.
3. **Fence, then judge.** The successor asks the agent what the old worker would have asked after a broken backend.
4. **One owner.** The keeper knows a socket by its cookie, and a worker's `keep` replaces the older checkpoint in one step. The successor also empties the older one before it acts,
   so if the keeper never hears, the session closes and does not run twice.

Journals are not shared. The backends die with the worker and free their locks, so P4 forbids a replay of anything that the client has seen.
A checkpoint therefore has only two places, both of which the relay already kept: where the transaction began, and where the client takes it to be.
The successor rebuilds that cursor and calls the code that fails a transaction after a lost backend, so it inherits all that this knows about drivers.

## Choices within it

| Question | Chosen | Instead of |
|---|---|---|
| Session values | A log of changes that restarts when it has doubled. Texts, parameters and the login are stored once for all sessions | Encoding the session for each request: 47 µs with 256 settings and 20 statements |
| Which setting changed | 32 bits in `Settings`, one for each place modulo 32 | A flag on each pair, which is a third more memory; a hash of all, at each request |
| Buffers | Blocks by powers of two, freed as soon as the socket has taken them. The allocator is in the worker's heap, so it cannot be torn | A ring for each session: 13 KB when idle |
| The word that names a record | Its place and its checksum | A place alone. Records alternate between neighbouring blocks, so one flipped bit would name the last but one, whole and wrong |
| Who reads a checkpoint | Only workers. The keeper passes a file and a number | A keeper that parses, which would have to be upgraded with them |
| A replacement's binary and configuration | The dead worker's, from a descriptor and from shared memory | The installed ones, which may be half written or never meant to apply yet |
| The dead worker's share of the budget | The new one names it, and the agents sweep it at once | Waiting 0.75 s for its link to be given up |
| A request that crashes workers | A flag in its slot while the loop runs it or its text is parsed; refused after two. [A kill from outside does not count](bugs/innocent-request-is-blamed.md) | Counting every request that was under way, which refuses the innocent after two kills |

## The keeper's own death

The first process is the one that supervisors know and that people kill, so the worker must outlive it. All processes hold both ends of one socket, the *door*, through which a worker sends a new
channel. So no name has to outlive a keeper, and a worker can enlist before there is one.

The supervisor was the hard part. It starts the proxy again, and that process would fail on the port for ever, or with `reuse_port` double the proxy.

| Option | |
|---|---|
| Tell the supervisor the new id | Done for systemd, in one call. No other supervisor listens |
| Drain, and let the restart take over | Drops every idle client, for the death of a process that did nothing |
| **The restarted process becomes the keeper** | Needs nothing of the supervisor. It finds the stand-in by the path of the configuration |

A keeper that has come late then has the worker hand over to a child of its own, since tools know a proxy as a process and its descendants. Pinned sessions stay in the old worker, as in any upgrade.

## What it costs

By [`experiments/keeper`](../experiments/keeper), against the same build with no session kept. pgbench, the proxy and PostgreSQL 18 shared four cores of an AMD EPYC machine whose load was
5 to 15 times its cores, so none of this is exact. The two ways of measuring disagree, and **the aim of under 3% is not shown**.

| 64 clients, prepared reads | Reads a second, without | With | The proxy's µs for each, without | With |
|---|---|---|---|---|
| Two clusters at the same moment, 5 runs | 19,100 (18,000-20,300) | 18,500 (17,200-20,900) | 22.1 (20.7-22.9) | 24.6 (21.7-25.6) |
| One cluster, alternating, 7 runs of 2 s | 18,900 (17,900-21,700) | 17,100 (16,500-19,800) | 21.1 (18.4-24.7) | 26.4 (22.9-29.0) |

In the first, the median of the pairs' ratios is 1.5% fewer reads, and 6% more time in the worker. `perf` agrees with that: checkpoints are 6% of the worker's samples, and 7.5% with unnamed statements.
So a proxy that is itself the bottleneck loses about 6%. Most of it is cache misses, in a slot that is touched two or three times for each request.
Dropping a fence, one copy and the repeated look at unchanged values, all together, moved each part but not the sum. What is left to try is skipping the checkpoint between a read's queueing and its sending.

| | |
|---|---|
| An idle session, at 10,000 | 858 bytes more, over both processes and shared memory. At 5,000 it was 1,085, with the collector's slack. Later builds measured [1.2 to 1.4 KiB](earlier-figures.md#a-proxys-crash), over the aim of 1 |
| The keeper | 9 MB of its own |
| A login and its logout, at 160 a second | 240 µs in the keeper, when it gathered messages for 2 ms. It now does for 10 ms, which was not measured |
| Longest wait across a kill, with 3,334 sessions, half on TLS, and 2,000 reads a second | 299 ms at the median of 15 kills, from 211 to 536. One was over 0.5 s. The program's own start takes 40 ms on an idle core |
| The same with agents of commit 72a1acf, which do not free the dead worker's share at once | 817 ms, once |
| An upgrade of those 3,334 | They move in 0.26 s, and the longest wait is 26 ms |

A proxy of commit 72a1acf was upgraded twice under 600 writing transactions a second, half on TLS, and none failed.

## What went wrong

| Seen as | Cause |
|---|---|
| Clients in an open block hung, if the worker died during a failover. Found by the drill | The checkpoint worked out again whether the client was owed a reply. After a lost backend the commit's phase no longer says that, so an idle client was sent an error and then had its Queries skipped. It now takes what was frozen. A seeded test that kills the process at any turn finds this by its eighth seed |
| A peak of 662 MiB under a bound of 512 | Shared memory held a second copy of one session's statements, and was not counted. With its limits the peak is 472 MiB, the keeper included |
| Nothing; found by reading | For a proven commit the checkpoint trusted the settings that had been read back, which a successor does not have. Such a session now ends with 08006 |
| "address already in use", on a starved machine | The supervisor's process started sooner than the stand-in. The worker now takes the name |
| A second SIGUSR2 was lost | The keeper passed it on before it had read that the worker had retired |
| Killing both processes in turn could leave a third | Each replaced the other at once. A worker now waits 0.1 s, and one that has yet to serve ends with its keeper |

## What is left

- Taking over costs about 75 µs a session, and its profile is flat. Sessions with a request waiting do not go first.
- The unit has not run under a real systemd. `experiments/keeper/package.py` verifies it, and sends the packaged binary the signals that systemd would.
- A worker that replaces a dead one cannot send `KILL` or `PAUSE` to the older workers that an upgrade has left.
- A transaction that changes a setting and commits as the worker dies ends its session, since the values are read back only afterwards.
- If the keeper dies while it alone holds a socket, as during a recovery, that connection closes.
- The keeper is not upgraded until a restart. Its messages can only be added to.
- If the new worker dies while a release without a keeper is still sending sessions, that release ends the rest with 57P01.
