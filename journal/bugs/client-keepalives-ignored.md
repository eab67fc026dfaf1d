# A client's own keepalive settings did nothing

Status: fixed
Cases: `half_open_client`, K25 (keepalives)

**Found by** a review of commit 3599dc4. A client that asked for keepalives of 3 s vanished with a row locked, and another still waited after 12 s.

**Cause.** The `tcp_keepalives_*` settings were accepted, and did not reach the socket between the client and its proxy.

**Fix.** The proxy applies them, and `tcp_user_timeout`, at the login and after each request that leaves them changed.

**The default** was two minutes, where the agents give a direct connection 20 s, so a vanished client kept its locks six times as long. It is now 30 s: a probe after 15 s of silence, and three at 5 s.
That is 2,700 probes a second for 40,000 idle sessions, in place of 670. A client whose network is out for 15 to 30 s now loses its session.

**Left.** A `SET` counts once it has committed. A TLS session that has moved in an upgrade keeps the values that it had then.

**Test.** `TestAClientsSocketFollowsItsKeepaliveSettings` in `internal/relay`, and `TestAClientsKeepaliveCanBeTuned` in `internal/netloop`.
