# A credential for proxies

**Decision.** A proxy has a self-signed key of its own, which only agents accept and only for a list of calls. It learns nothing secret of a role until it
shows an agent something that only that role's client can have made. Every figure here is from a shared machine with a load of 50 to 100 on 32 cores.

## The problem

Every process derived one identity from the secret. Reading the code showed four ways from a proxy's host to the whole database, and a new key closes only the first two.

1. The secret gives the password of the agents' superuser.
2. Its certificate opens etcd and every call of an agent.
3. The role lookup returned any role's verifier. An MD5 hash is the password. SCRAM's keys allow guessing offline, and posing as the server.
4. The servers admitted every member of `holdfast_certificate` on that certificate.

There was also a fault. After `ALTER ROLE ... PASSWORD`, even to the same text, the proxy's key opened no more backends, and an open session got 53300 after 9.5 s.

## The key

| Option | Verdict |
|---|---|
| A certificate signed by the cluster's | etcd and PostgreSQL trust whatever that has signed. Argued only |
| A second secret for the operator to make | Every agent's configuration would have to change. Argued only |
| A key for each proxy, which could be revoked | Needs a list that all agents share, also under Patroni. Not built, so a stolen credential lasts as long as the secret |
| Let a proxy that has the secret derive its credential | No upgrade step, and every existing proxy stays as exposed as it was |
| **Derive one key from the secret, and refuse to start without it** | Chosen. It is looked for beside the configuration, so the step edits no file |

The calls are allowed by a list, so that a new one is closed until somebody adds it. Going through them, the audit became the operator's, a reset of counters is refused on the primary,
and a fence or cancel no longer finds the server's own processes or the agent's. We found no sound bound for a sequence claim, since a client's `setval` can be any value. That stays, and [the manual](../docs/security.md#the-proxies-credential) says so.

## Verifiers

| Option | Verdict |
|---|---|
| Withhold only MD5 hashes and ServerKey | StoredKey still allows guessing the superuser's password offline. Argued only |
| The agent checks every login | A second round trip for each, which cannot be batched with the lookup. Argued only |
| **The agent checks the first, and then shows the verifier** | Chosen |

A lookup returns a stand-in: the true salt, and a keyed hash in place of the keys. It also returns a pass, in which the verifier is sealed with a fresh challenge, so any agent can judge the answer and none stores anything.
The proxy keeps a verifier for a minute under its stand-in. That cannot go stale, because every login still makes its lookup. A login is a little quicker for a role that has just logged in, which shows that much to one who times it.

| `pgbench -C`, 16 clients, five alternating runs of 3 s | Before | After |
|---|---|---|
| Logins a second | 1,155 (1,022-1,331) | 1,226 (1,151-1,401) |
| The proxy's CPU for a login, µs | 419 (371-473) | 423 (390-437) |
| The agent's, µs | 488 (413-536) | 501 (462-509) |

So the cost is below this machine's noise. Three earlier runs had the agent 15% dearer. It has not been measured with the proxy's core full.

## A changed password

The pass from the login, with the key that the client revealed, proves that the client once had the role. But the server must be made to take that, and `pg_hba.conf` never falls through to a second line.

| Option | Verdict, all by argument |
|---|---|
| Log in as a superuser, then `SET SESSION AUTHORIZATION` | The client can undo it |
| A certificate line for that role and the proxy's address | Locks out password logins from the same address, and needs a reload for each change |
| A Unix socket with `trust` | Takes a restart, and is fatal if the operator names a public folder for sockets |
| **A line for one loopback address, from which the agent connects and relays** | Chosen |

The agent does so only if the password has in fact changed, so that `agent.hba` decides every other login. It cannot tell whether the client is still connected. It can only let a pass lapse that nobody renews.

## Certificates

A certificate is public, so showing it proves nothing. The client's signature of its handshake does. `crypto/tls` checks that and drops it, so the proxy records the handshake and reads it again with the logged keys.
That was tried against libpq with RSA, TLS 1.2 and the three ciphers of 1.3. The agent cannot choose a challenge, because the user is unknown until the handshake is over. A signature is therefore good until its certificate expires, as a SCRAM key is until the password changes.

At first these clients went through the agent's relay too, so that there would be one mechanism. Both were built:

| 8 clients, `select 1` | Statements a second | The earlier build in the same runs | The primary's agent restarts under writes |
|---|---|---|---|
| Relayed by the agent (commit 50e23b2) | 2,597 (2,551-3,465) | 4,470 (4,413-4,832) | pgbench aborted, with one commit unacknowledged |
| **The agent issues a certificate for the role** | 3,786 (3,619-4,962) | 3,453 (3,319-4,240) | No error |

The first row is also what a changed password costs, until a client brings the new one. Those certificates have an authority of their own, which etcd does not trust, and both server rules require the role's name in them.

## The upgrade

Old and new processes refuse each other, and a new proxy took over only once it had reached the primary. So the old process would have had to finish its transactions with no agent. Now a new proxy also takes over
when an upgraded standby's agent names a primary whose agent is of another release. If no agent has been upgraded, it still refuses.

| From commit 3599dc4, with [this script](../experiments/protocol-upgrade), one run each | Longest wait | Failed | Writes acknowledged, and rows |
|---|---|---|---|
| PostgreSQL 18, 16 clients | 1.16 s | 0 | 33,988 of 33,988 |
| PostgreSQL 15, 300 clients of single writes, in the `async` mode | 1.41 s | 0 | 276,784 of 276,784 |
| The built-in database, 16 clients | 1.16 s | 0 | 32,563 of 32,563 |

The first run on the built-in database never served again. The new agent had kept the old server, whose calls had changed under the same version number. With a new number the agent replaces it.
