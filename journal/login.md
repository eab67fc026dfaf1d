# Logging in without a password list

**Decision.** The proxy checks a client against the verifier that PostgreSQL stores, fetched from the primary's agent
at each login. It opens backends as that same user, with what the login revealed.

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

Logins run in goroutines, so the guess was that they could not hurt the event loop. They did. With 3,000 at once on
one core, every handshake was runnable together, and the loop queued behind them: a session that was already connected
waited seconds, long enough for the proxy's lease to lapse. Now a login must hold one of a few slots while it computes,
and gives it up whenever it touches the socket. A plain cap on logins in progress was the other option, and lets a few
silent clients block everyone.

| 3,000 logins at once, one core | Longest wait of a connected session: before | With slots | PgBouncer 1.25 |
|---|---|---|---|
| SCRAM | 184 to 363 ms | 161 to 240 ms | 65 to 199 ms |
| TLS, ECDSA | 587 to 1,558 ms | 152 to 252 ms | 1,317 to 1,609 ms |
| TLS, RSA 2048 | 953 to 4,810 ms | 151 to 302 ms | 2,449 to 2,584 ms |

These are two to four runs each of `experiments/login-storm` on a busy machine. CPU for a login was about 220 µs against
PgBouncer's 95 without TLS, 560 against 780 with ECDSA, and 2,000 against 1,300 with RSA. So for each core we lose without
TLS. The profile is flat: half is system calls, and the rest is goroutine hand-offs and the lookup of the role, which
PgBouncer with a password file does not make. Logins do spread over all of a host's cores, and we left it there.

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

The Acceptor never reads ahead. That costs two reads a message, and buys two things: the event loop can take over
the socket with nothing left in a buffer, and plain text injected before the TLS handshake can never be mistaken
for encrypted input.
