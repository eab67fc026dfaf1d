# A proxy refused wrong passwords faster than its server

Status: fixed
Cases: K35

**Found by** a model, from reading, and then measured. A Python client sent random SCRAM proofs for 2 s. It shared three busy cores with the cluster, on PostgreSQL 18, so the figures are rough.

| Refusals a second | 1 connection | 8 | 64 |
|---|---|---|---|
| The server | 117 to 200 | 354 to 412 | 404 to 504 |
| A proxy, before | 361 to 399 | 696 to 1,075 | 814 to 1,694 |
| A proxy, after | 67 | 104 | 132 |

**Cause.** A server starts a process for each login, and a proxy computes a few hashes.

**Fix.** A proxy sends one 28P01 every 10 ms, and holds none for over 1 s. The wait ends if the client hangs up, so a flood cannot use it to take the sockets of others.

**Cost.** A wrong password is refused 10 ms later, and up to 1 s later in a flood.

**Not covered.** Past 100 connections, each gets one refusal a second. A guesser who hangs up when no success comes at once is not slowed, as with `auth_delay`.
That cannot be prevented unless right passwords wait too, and then anybody could slow a role's or an address's logins.

**Test.** `TestWrongPasswordsAreRefusedInTurn` in `internal/login`.
