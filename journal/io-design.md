# How the proxy does its I/O

**Decision.** One event loop a process, on raw level-triggered epoll, with one read for each ready socket and one
write for each socket at the end of the turn. Clients [log in on the loop](login.md#logins-on-the-loop). Backends log in
from goroutines, and the loop adopts the socket afterwards.

## The problem

A pooler does almost nothing but move small messages. In `perf`, `sendto` was 78% of PgBouncer's CPU and 89% of a
bare epoll loop's, and waking the receiver alone was 45% of both. So no design that makes the same system calls can
be much faster than PgBouncer. The choice is about two things: not losing what little there is to win, and making it
easy to send fewer, larger writes.

## Four drivers

Throwaway poolers in `experiments/io-floor`, on one core, `pgbench -S`, 1,000 clients, 32 backends, median of 3:

| Driver | k tps | p99, ms | KiB an idle client | One client, mean µs |
|---|---|---|---|---|
| PgBouncer 1.25 | 40.0 | 29.1 | 1.02 | 141 |
| A goroutine a client | 40.0 | 27.9 | 7.58 | 167 |
| gnet | 36.3 | 31.6 | 0.63 | 137 |
| epoll, writes at the end of the turn | 49.2 | 24.2 | 0.38 | 136 |
| io_uring | 49.3 | 22.8 | 0.20 | 136 |
| epoll, up to 16 reads stacked on a backend | 132.4 | 10.8 | | 135 |

- Goroutines match PgBouncer on one core and lose on four (158k against 195k; epoll 250k). They cost 7.6 KiB an idle
  client against a target of 2, and the rules would need locks.
- gnet writes after every event, so it cannot batch, and it has no TLS.
- io_uring was expected to win and did not. It saves entries into the kernel, and the cost is the work inside.
- The large gain is stacking, which needs to see all of a turn's requests before anything is written. That fixed the
  shape: read everything, let the rules run once, write once.

More cores are used by running more proxies, on one port with `SO_REUSEPORT` if wanted. A fleet needs all the
coordination between proxies anyway, so threads inside one would be a second way to do the same thing.

## What the prototype left out

**The loop starves other goroutines on one core.** The prototype had none, but logins, dials and calls to the agent
run beside the real loop. Pinned to one core, Go picks `GOMAXPROCS=1`, and the loop keeps that P through its short
system calls. A round trip to an ordinary goroutine then took 3,351 µs on average. With a second P on the same core
it took 200 µs, and the loop was no slower (`experiments/event-loop`). So `Run` raises `GOMAXPROCS` to 2.
Doing that once, at the start, was not enough: the runtime lowers the count again when a running process is pinned,
which is just how the benchmarks do it. The loop now checks as it goes.

**The runtime's monitor thread competes with the loop.** One client alone saw 1.38 times PgBouncer's added latency, with
the same two reads and two writes. `strace -c` showed the difference: thousands of `nanosleep` calls. To the runtime, a
loop that sleeps in `epoll_wait` is a goroutine that never yields. So it takes the P away every 10 ms, and after each
time its monitor thread polls at 20 µs for a while. While traffic flows the loop now waits in a raw system call, which
keeps the P; the garbage collector can still interrupt it by a signal. The machine was too busy to time this, so we counted
context switches for each request, where 2 is the floor (`pgbench -S -M prepared -c 1`, one core, four runs):

| Loop | Switches a request |
|---|---|
| One P | 2.62 to 3.27 |
| Two Ps | 2.29 to 2.52 |
| Two Ps and a raw wait | 2.07 to 2.22 |

Keeping the P only while traffic flowed was the worst of both. An idle proxy still hears from its agent 40 times a second, and
each change between the two kinds of wait set the monitor thread polling again. We found it in a large COPY, which stayed at half
of PgBouncer's rate by CPU after its profile had become clean: the missing time was the cost of being idle. Three runs, on a busy machine:

| An idle proxy waits | CPU, % of a core | Context switches a second |
|---|---|---|
| In a raw call after traffic, else in an ordinary one | 7.8 to 9.6 | 2,417 to 2,612 |
| In the runtime's poller, on the epoll descriptor | 3.1 to 3.4 | 693 to 734 |
| **In a raw call, unless the wait may pass 50 ms** | 2.9 to 3.1 | 530 to 539 |

The last is the simplest. What remains is the 10 ms sweep, the heartbeats and the runtime's preemption signal.

**Short sleeps.** Waiting for a replica needs timers under a millisecond, and `epoll_wait` counts in milliseconds.
`epoll_pwait2` needs Linux 5.11. The loop uses a timerfd, and sets it only when the new deadline is earlier than the
pending one. The guess was that a timeout on every wait would be costly in a VM. It was not measurable (71.3 µs a
round trip against 73.0 without), so the timerfd stays for its resolution and not for speed. The whole driver
(65.7 µs) is within the noise of a bare loop.

**TLS.** `crypto/tls` has no non-blocking interface. The choices were a goroutine for each TLS connection, which gives
up the memory figure exactly where production runs, kernel TLS, for which `crypto/tls` has no interface, or a shim.
The shim works because a `tls.Conn` survives a read error that says it is temporary, and keeps its partial record.
Two details: records that arrived with the end of the login are already inside the `tls.Conn`, where epoll cannot see
them, so adoption drains it once; and a turn's output is encrypted together, so many small messages share a record.
A plain round trip allocates nothing. One over TLS makes three small allocations, both ends counted.
The price is [memory](#the-memory-of-an-idle-tls-connection).

**`TCP_USER_TIMEOUT` is the wrong tool for a silent server.** It was the plan. But tcp(7) applies it to data held
back by a zero window too, and a healthy backend stops reading whenever it waits for a lock. A large COPY behind an
`ALTER TABLE` would be cut off. The driver instead reads `TCP_INFO` for its server sockets every two seconds, and ends
one only if something it sent has gone unanswered and no ACK has come for 5 s. Tests cover both cases.
The limit was 15 s at first. After a cut of 7 s a write then waited 13.11 s, which is when TCP's doubling timer next retransmits.

**The last message must arrive.** Closing a socket with unread input sends a reset, and the client can lose the error
that explains the close. So `Close` flushes, half-closes, and discards input for up to a second. The other way
round, a server's last words (a CommandComplete, a FATAL) may be unread when our write fails. A failed write
therefore never ends a connection by itself: input is read to its end first, even from a paused connection.

A close that answers the peer's own input with nothing to send, as after a Terminate, has no message to protect and does not linger.

**Pausing is lazy.** Most pauses end before more input comes. The socket is taken out of epoll only when input
does arrive during one, so the usual pause costs no system call.

## The memory of an idle TLS connection

`crypto/tls` keeps its input buffers for life. `BenchmarkIdleConnection` gives the heap for one connection:

| | After small messages | After a full record |
|---|---|---|
| No TLS | 144 B | 144 B |
| **`crypto/tls` as it is** | 6.8 KB | 29 KB |
| Its empty buffers taken away (`experiments/tls-buffers`) | 3.1 KB | 3.1 KB |

The third row was in the product briefly. It needs `unsafe` writes to the library's private fields, passes buffers between
clients, and still misses 2 KiB, since the `tls.Conn` and its two AES-GCM states remain. Only a record layer of our own, or the
kernel's, could meet the target. The first is home-made cryptography. For the second `crypto/tls` has no interface, and not every kernel has it.
The question was put again when a moved session was found to cost twice the CPU, since a record layer would cure both. It would be small: the
handshake could stay in `crypto/tls`, whose `KeyLogWriter` gives out the traffic secrets. The answer stayed no, and it was not built. One mistake with a sequence
number repeats a GCM nonce, in front of production data. A heap profile of 11,000 sessions shows that the public interface leaves nothing to take:
the two AES-GCM states are 1.8 KB of each, the `tls.Conn` 0.8 KB and its two buffers 0.8 KB, and a plain session already uses 1.8 KiB of the 2.

That answer [changed with the keeper](tls-records.md). Until then the target was missed for TLS. In one run with 10,000 sessions, each added 8.7 KiB of resident memory, and 15.9 KiB to PgBouncer.

## COPY and rows

The guess was that digests made COPY slow. They do not: only output is digested.

| Cost | Change | Before | After |
|---|---|---|---|
| The journal of a large COPY grew by doubling to 4 MB, and was then dropped | Up to 8 buffers of full size are reused. With the cheaper idle wait, COPYs of 100,000 rows a second of CPU | 43 (23-44) | 85 (77-89) |
| The commit waited for the COPY's reply | It is sent with CopyDone. COPYs of 100 rows a second of CPU | 7,532 (6,392-7,533) | 8,232 (7,556-8,553) |
| Each row of a result went through the whole reply path | Rows go through in runs. `BenchmarkRows`, ns a row | 38-57 | 28-30 |

Sending the commit early gives an autocommit COPY the window that other autocommit statements have: if the connection breaks with
the reply on its way, the client gets 08007. Not keeping a journal for COPY would be cheaper still, and would turn every interrupted COPY into 40001.

pgx sends its data without waiting for the CopyInResponse. When the CopyDone is already there, that message now travels with the result, which
makes three sends of four. COPYs of 100 rows a second of CPU went from 6,151 to 6,556, medians of 14 runs with wide ranges (3,605-6,841 and 5,082-7,972). The guess was twice
that gain. It is done only for a simple Query: in the extended protocol a client may wait for the message before it sends its Sync. libpq always waits, and gains nothing.

In a large COPY up to 35% of our profile was the kernel clearing pages for the backend's socket. `TCP_NOTSENT_LOWAT` of 256 KiB was to keep
that queue short and its pages warm. It changed nothing (44 COPYs a second of CPU with and without, five runs), and was dropped. Over 80% of either COPY is the kernel's.

A small COPY stays at 0.8 of PgBouncer's rate by CPU, with the same rate by the clock. We wake once more, for the reply that
is flushed ahead of the commit, and the server runs BEGIN, the marker and COMMIT. Results of 100 rows are 75% system calls, so the gain in rows is lost in the noise there.

With psql, which nothing was tuned to, two million rows of one integer took 95 to 128 ms of CPU against PgBouncer's 330 to 429.
A `\copy` of 4 MB took 13 to 14 ms (28 before) against 9 to 10. About half of ours is the cost of being idle while the server works.
