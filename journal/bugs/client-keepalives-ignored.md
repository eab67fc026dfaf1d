# A client's own keepalive settings do nothing

Status: open
Cases: `half_open_client`, K25 (keepalives)

**Found by** a review of commit 3599dc4. A client that asked for keepalives of 3 s vanished with a row locked, and another still waited after 12 s.

**Cause.** The `tcp_keepalives_*` settings are accepted, and do not reach the socket between the client and its proxy.

**Not tried.** The proxy could apply them to that socket.

**Test.** An expected failure in `test/known`.
