# Logins that leave the proxy no key

## The problem

A proxy logs in to the servers with what its client has proved. LDAP, a token and `trust` prove nothing that a server would take, so they were refused, and applications that use them could not move.
PgBouncer's users also have a Unix socket and aliases.

## Who checks

| Option | |
|---|---|
| Keep the secret, and let each server check it | Every new backend asks the directory, so a failover needs it, and fails for a token that has expired. The proxy would hold people's passwords |
| The proxy checks, and may log in as any role | Its credential would then be worth the database |
| The primary's agent checks once, and seals that in the pass | Chosen. It is the path of certificates, and the secret is forgotten at once |

The pass is then a bearer's proof, for one role, and lives 10 minutes unless renewed. A client's certificate can be shown again for a new pass, and a claim cannot. So these sessions do not outlast 9 minutes without a primary.

Each method has a role of its own. Making those members of `holdfast_certificate` would have needed no change to the servers' rules, but would have let a certificate stand in for a directory's password.

## What the prototype had wrong

- It skipped the agent for the console, as a certificate does, since the proxy has verified that itself. With a claim, nobody would have checked anything.
- It asked the agent after the second lookup of a slow login, which tells an unknown role apart. The claim is now judged first, and the directory is asked even for a role that does not exist.
- Its calls to the agent were unbounded. They share one HTTP/2 connection with a failover's, so each method now has 32 turns in the proxy and in the agent.
- A directory that was down looked like a wrong password.

With 300 logins waiting on a frozen `slapd`, a crash took 0.29 s from the kill to five sessions' commits. The next two, with nothing waiting, took 0.36 and 0.52 s. That was one run, on three cores shared with a benchmark.

Ten more crashes alternated between a healthy `slapd` and a frozen one, on which 300 clients kept logging in. From the kill to an open transaction's commit took 0.26 to 0.53 s (median 0.32) and 0.29 to 0.41 s (median 0.33).

## Other clients and servers

| Tried | Result |
|---|---|
| `ldaps://` to OpenLDAP, behind a first URL that is down | It admits the right password and refuses a wrong one. A certificate of another authority gives 57P03 |
| libpq 18.6, with the token from `PQsetAuthDataHook` | It logs in, both after asking the proxy for the issuer and scope, and with the issuer's own discovery address. An expired token, another audience and junk get the same 28000 |
| libpq's built-in device flow, which `psql` would use | Not tried: conda-forge's build lacks `libpq-oauth` |

The Unix socket has [a file of its own](unix-socket.md).
