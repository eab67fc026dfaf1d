# Logging in without a password list

**Decision.** The proxy checks a client against the verifier that PostgreSQL stores, fetched from the primary's agent
after the login has begun. It opens backends as that same user, with what the login revealed. [A later entry](proxy-credential.md) keeps the verifier
from the proxy until a client has answered, and changes what is said here of certificates and of a changed password.

## The problem

A pooled backend is opened long after the client's login, on any node, and again after each failover. The proxy
needs something with which to log in then. A second list of passwords goes stale, and a stale list lets in someone
whom PostgreSQL would refuse.

| Option | Why not |
|---|---|
| A file of users, as PgBouncer's `auth_file` | A second source of truth, on every proxy |
| Relay the client's exchange to a server | Yields one backend, once; nothing for the next one. Breaks channel binding |
| One privileged login, then `SET ROLE` or `SET SESSION AUTHORIZATION` | The client can undo it, also from inside a function. Per-role defaults do not apply |
| `trust` from the proxies' addresses | Anyone on such a host is everyone |
| **Pass the proof through** | Chosen |

These were settled by argument, not measurement: each loser fails on safety.

In SCRAM the client sends `ClientKey XOR HMAC(StoredKey, transcript)`. Whoever checks the proof recovers ClientKey,
and ClientKey answers any later challenge for the same verifier. All nodes hold the same verifier, because they are
physical copies. For MD5 the stored hash is itself enough. So the proxy can act only for users who have logged in to
it, and a password change ends that.

It is also cheap. Neither side of the proxy runs PBKDF2, so a login is a few hashes. `BenchmarkLogin`, which
counts both ends and the TCP connection, took 0.45 ms without TLS and 1.9 ms with it (ECDSA P-256, a busy machine).

## Storms

At first logins ran in goroutines, so the guess was that they could not hurt the event loop. They did. With 3,000 at once on
one core, every handshake was runnable together, and the loop queued behind them: a session that was already connected
waited seconds, long enough for the proxy's lease to lapse. So a handshake must hold one of a few slots while it computes,
and gives it up whenever it touches the socket. A plain cap on logins in progress was the other option, and lets a few
silent clients block everyone.

| 3,000 logins at once, one core | Longest wait of a connected session: before | With slots | PgBouncer 1.25 |
|---|---|---|---|
| SCRAM | 184 to 363 ms | 161 to 240 ms | 65 to 199 ms |
| TLS, ECDSA | 587 to 1,558 ms | 152 to 252 ms | 1,317 to 1,609 ms |
| TLS, RSA 2048 | 953 to 4,810 ms | 151 to 302 ms | 2,449 to 2,584 ms |

These are two to four runs each of `experiments/login-storm` on a busy machine. CPU for a login was about 220 µs against
PgBouncer's 95 without TLS, 560 against 780 with ECDSA, and 2,000 against 1,300 with RSA.

## Logins on the loop

On one core that design made 0.6 times PgBouncer's logins. Little of the cost was the login itself. Each one set five socket
options, entered and left the runtime's poller, was duplicated into the loop's, and changed threads at every message.

| Option | Verdict |
|---|---|
| Rewrite the login as a state machine on the loop | A second copy of code that must match PostgreSQL, and `crypto/tls` cannot pause a handshake |
| **Run the same code as a coroutine of the loop** | Chosen. `iter.Pull` switches without the scheduler, and the code still reads as if it blocked |

A coroutine can be resumed from any goroutine. So it moves off the loop for a TLS handshake, PBKDF2, a cancel or the console,
and comes back. The socket never moves. It inherits its options from the listener, and AuthenticationOk leaves in one packet with the greeting.

| One login, one read and the close | PgBouncer 1.25 | Goroutines | Coroutines |
|---|---|---|---|
| System calls | 30 | 36 | 18 |
| Sends | 5.7 | 5.7 | 4.5 |
| Context switches | 0.17 | 3.3 | 1.5 |
| Logins a second | | 4,126 (4,053-4,506) | 5,129 (5,008-5,667) |
| The same over TLS, X25519MLKEM768 | | 1,429 (1,346-1,494) | 1,542 (1,529-1,565) |
| Longest wait of a session during 3,000 logins, ms | 156-238 | 149-203 | 185-222 |
| The same over TLS | 924-982 | 229-323 | 261-525 |

The counts are from `perf stat` and the waits from `experiments/login-storm`, both on a busy machine. The rates are three
alternating runs of `go run ./bench --only logins` on a quiet one. The price is that logins without TLS no longer spread over cores.

The guess was that half the system calls would put us ahead. It did not: by CPU we are at about 0.7 times PgBouncer (0.5 to 1.0 over a dozen runs on a busy machine). The calls that
went were the cheap ones. Sends and the close are 37% of our profile and 56% of PgBouncer's, and no pooler can drop many of them, so twice
PgBouncer is out of reach. The rest of ours is flat: 18% the exchange and its 6 KB of garbage, 5% to 10% the lookup, and the frontier for the first read.

## The lookup

PgBouncer's figure is with a file of passwords. With `auth_query`, which is as current as our lookup, its CPU for a login rose
from 117-124 µs to 164-226 µs, and ours in the same runs was 198-268 µs. The comparison keeps the file, as the faster setting.

| Option | Verdict |
|---|---|
| Cache the role for a time, or until the catalog's generation changes | The generation is polled, so a role altered directly on the server would get in for a while |
| Cache it while the WAL stands still | Safe, and never true on a server that has a storm of logins |
| Begin with a cached verifier, and confirm it before AuthenticationOk | The salt has been sent by then, so the first login after a new password would be wrongly refused |
| **Share a lookup among logins that arrived before it began** | Chosen. Rounds are at least 2 ms apart, and a login that comes alone does not wait. [A later entry](login-cost.md) changes the spacing |

With rounds 5 ms apart, 64 clients made 5,048 logins a second (4,424-5,197) against 5,129: the wait cost what the batching saved.
Below about 500 logins a second nothing is shared.

At first a round was an HTTP/2 call, which passed through a timer and three goroutines. With the scheduler's part that was about
a fifth of the proxy's profile in a storm. A round is now one line of JSON each way on a stream that the loop itself reads.

| Option | Verdict |
|---|---|
| Ask on the frontier's connection | Saves one send in 2 ms, and every read would wait behind a query of the catalog. Not built |
| A stream, with a goroutine that blocks on it | Keeps two changes of thread a round. Not built |
| **A stream on the loop** | Chosen |

The stream never retries. When it is down, refused, silent for a second or left behind by a new epoch, its logins make the old call, which
waits for a primary. So a failover needs no second set of rules, and an agent of 0.1.0, which has no such stream, needs no code of its own.
With the primary's host frozen under `pgbench -C`, no login failed and the longest took 1.28 s, in one run.

Reading this code again showed a hole. PostgreSQL checks LOGIN and CONNECT after the password is proven, and we checked a role
that was read before the exchange. A client could stall for a minute and get in after `ALTER ROLE ... NOLOGIN`. Now an exchange
that takes over 100 ms is followed by a second lookup.

## What is left in a login

The usual comparison never fills a pooler's core: its clients spend their time in PBKDF2, on the cores that the servers need too.
`logins/storm` gives the password one iteration, which changes nothing for either pooler. Five alternating runs on an 8-core VM:

    go run ./bench --only logins --runs 5 --for 3s --warmup 1500ms --before HOLDFAST-0.1.0

| Logins a second of pooler CPU | PgBouncer | 0.1.0 | With the changes below | Ratio, before and after |
|---|---|---|---|---|
| 256 clients, core full | 6,090 (5,802-6,477) | 4,935 (4,789-5,549) | 6,255 (6,208-6,660) | 0.81, 1.03 |
| 64 clients that hash | 6,084 (5,719-6,248) | 3,524 (3,400-3,853) | 4,286 (4,065-4,787) | 0.58, 0.70 |
| The same, `replica_reads = false` | 6,025 (5,999-6,591) | | 5,409 (5,176-5,598) | 0.90 |
| TLS, X25519 | 1,218 (1,170-1,659) | 1,524 (1,412-2,014) | 1,640 (1,603-1,852) | 1.25, 1.35 |
| TLS, X25519MLKEM768 offered | 1,244 (1,143-1,472) | 1,267 (1,167-1,272) | 1,387 (1,304-1,439) | 1.02, 1.11 |
| TLS, RSA 2048 | 894 (774-944) | 485 (435-486) | 487 (456-501) | 0.54, 0.54 |

So most of the gap that remains at 64 clients is not the login. It is the one read that follows, which asks the frontier and proves its replica.

| Change | Measured |
|---|---|
| The stream. Also, a TLS 1.3 handshake returns to the loop once it has signed, and `accept` is a raw call, repeated only under a backlog | 14% at 64 clients and 8% over TLS. 2% with the core full, in three runs whose ranges overlap |
| A prepared verifier is reused, and a Terminate is answered by a close without lingering | 7% with the core full and 1% at 64 clients, medians of 14 runs |
| `GOGC=400`, not taken | 12% over TLS and 3% to 5% without, for 14 to 19 MB more. It would also raise the cost of each idle session |
| `TCP_DEFER_ACCEPT`, not built | Would save one wake of about eight, and only while the core has time to spare |

Three sides that ran the same binary by mistake differed by up to 10% in their medians of four runs. Read the small figures with that in mind.

With the core full, a login costs both poolers about 160 µs. Of ours 66% is the kernel: four sends 31%, the close 16%, reads 7%, `accept` and epoll 10%.
A proxy whose own code took no time would therefore reach about 1.55 times PgBouncer. On loopback a send includes the receiver's TCP work, so
a real network may allow more.

One figure got worse. With RSA the p99 of a login rose from 203 (197-234) ms to 265 (246-270) at the same rate; we did not isolate which change did that. The longest wait of a connected
session during 3,000 logins was 245 to 624 ms against 197 to 414 with RSA, and 263 to 308 against 288 to 426 with ECDSA, in three runs each.

## RSA

Go's RSA 2048 signature took 1.26 ms and OpenSSL 3.0's 0.33 ms, on the same core. It is 80% of our profile. `crypto/tls` takes any
`crypto.Signer`, so [a patch](../experiments/rsa-libcrypto) hands that one operation to libcrypto. Three alternating runs:

| | Logins a second | p99, ms |
|---|---|---|
| PgBouncer | 814 (750-846) | 107 (100-164) |
| **Go's RSA** | 507 (489-653) | 232 (190-242) |
| libcrypto's | 938 (872-950) | 127 (120-131) |

The faster lost. Every build would need OpenSSL's headers, and the archive would no longer run on any host with a C library. An ECDSA certificate gives
more than the patch does, and costs nothing.

## TLS

The comparison was unequal. Go's client offers X25519MLKEM768, which we took and PgBouncer on OpenSSL 3.0 could not. It adds about
a fifth to a login. With X25519 on both sides, a login took 466 to 545 µs of CPU against 461 to 484. The benchmark now has both rows, and the
post-quantum exchange stays on. Of a login with X25519, 21% is the exchange, 9% the ECDSA signature, 7% the collector and 24% system calls.
Two inputs that nothing was tuned to, three runs each on a busy machine: with libpq (`pgbench -C`, about 100 logins a second) a login over TLS
took 2.6 to 3.3 ms of CPU against PgBouncer's 5.0 to 5.2, and with an RSA 2048 key 1.8 to 2.4 ms against 0.9 to 1.2. Go's RSA is the slower.
Session tickets stay off: a ticket would outlive a reload, and neither libpq nor pgx resumes by default.

## Certificates

A client with a certificate reveals nothing that the proxy can reuse. `pg_hba.conf` takes the first matching line
and never falls through, so "a password, or else the proxy's certificate" cannot be written for one user. A
`pg_ident.conf` map from the proxy's name to every user needs PostgreSQL 16, and would still need a line that
matches only those users. The one thing that a line can select on, and that replicates, is role membership:

    hostssl all +holdfast_certificate all trust clientcert=verify-ca

The operator opts a user in with a GRANT. The Acceptor checks the same membership. Otherwise a certificate client
whom the server would refuse could ride on backends opened earlier by a password client of the same name.

## What the proxy refuses to parse

`trust`, `ident`, `ldap` and the like prove nothing that a server would accept later. Host names, `@files` and
`map=` are not implemented. All are errors when the file is read, since skipping a line could turn a `reject` into
an admission. Only lines that can never match a proxy's client are skipped (`local`, `hostgssenc`, `replication`).

## How we know that it matches PostgreSQL

`TestLoginsEndAsInPostgreSQL` gives the same `pg_hba.conf` to the Acceptor and to a real server, runs psql against
both for 37 kinds of login, and requires the same output. Order matters as much as wording: a missing database or
NOLOGIN is reported only after the password is proven, and an unknown user gets a full SCRAM exchange with a made-up
salt. That salt comes from the cluster's secret, because a salt that differed between proxies would show that the
user does not exist.

The Acceptor never reads ahead of the message that it needs. So whatever a client sends early goes to its session,
and plain text injected before the TLS handshake breaks the handshake and is never mistaken for encrypted input.
