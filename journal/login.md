# Logging in without a password list

**Decision.** The proxy checks a client against the verifier that PostgreSQL stores, fetched from the primary's agent
after the login has begun. It opens backends as that same user, with what the login revealed.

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
| **Share a lookup among logins that arrived before it began** | Chosen. Rounds are at least 2 ms apart, and a login that comes alone does not wait |

With rounds 5 ms apart, 64 clients made 5,048 logins a second (4,424-5,197) against 5,129: the wait cost what the batching saved.
Below about 500 logins a second nothing is shared, and a login takes over twice PgBouncer's CPU. A lookup is an HTTP/2 call that
passes through three goroutines. Asking on the frontier's connection should make it one send and one read, and has not been tried.

Reading this code again showed a hole. PostgreSQL checks LOGIN and CONNECT after the password is proven, and we checked a role
that was read before the exchange. A client could stall for a minute and get in after `ALTER ROLE ... NOLOGIN`. Now an exchange
that takes over 100 ms is followed by a second lookup.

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
