# How the proxy does its I/O

**Decision.** One event loop a process, on raw level-triggered epoll, with one read for each ready socket and one
write for each socket at the end of the turn. Handshakes run in goroutines, and the loop adopts the socket afterwards.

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
The price is memory (`BenchmarkIdleConnection`): an idle connection holds 144 bytes of heap without TLS, 7.1 KB with
it, and 29 KB once it has received a full-size record, since `crypto/tls` never shrinks its input buffer. So the
2 KiB target is missed for TLS sessions. Meeting it would take a record layer of our own, which is not worth the risk.

**`TCP_USER_TIMEOUT` is the wrong tool for a silent server.** It was the plan. But tcp(7) applies it to data held
back by a zero window too, and a healthy backend stops reading whenever it waits for a lock. A large COPY behind an
`ALTER TABLE` would be cut off. The driver instead reads `TCP_INFO` for its server sockets every two seconds, and ends
one only if something it sent has gone unanswered and no ACK has come for 5 s. Tests cover both cases.
The limit was 15 s at first. After a cut of 7 s a write then waited 13.11 s, which is when TCP's doubling timer next retransmits.

**The last message must arrive.** Closing a socket with unread input sends a reset, and the client can lose the error
that explains the close. So `Close` flushes, half-closes, and discards input for up to a second. The other way
round, a server's last words (a CommandComplete, a FATAL) may be unread when our write fails. A failed write
therefore never ends a connection by itself: input is read to its end first, even from a paused connection.

**Pausing is lazy.** Most pauses end before more input comes. The socket is taken out of epoll only when input
does arrive during one, so the usual pause costs no system call.
