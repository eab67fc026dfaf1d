# A client's own keepalive settings did nothing

Status: fixed
Cases: `half_open_client`, K25 (keepalives)

**Found by** a review of commit 3599dc4. A client that asked for keepalives of 3 s vanished with a row locked, and another still waited after 12 s.

**Cause.** The `tcp_keepalives_*` settings were accepted, and did not reach the socket between the client and its proxy.

**Fix.** The proxy applies them, and `tcp_user_timeout`, at the login and after each request that leaves them changed.

**Left.** A `SET` counts once it has committed. A TLS session that has moved in an upgrade keeps the values that it had then.

**Test.** `TestAClientsSocketFollowsItsKeepaliveSettings` in `internal/relay`, and `TestAClientsKeepaliveCanBeTuned` in `internal/netloop`.
