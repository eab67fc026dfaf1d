# A session that an upgrade had moved did not know how it was encrypted

Status: fixed
Cases: none

**Found by** a tester, a model, in the fix that has `pg_stat_ssl` describe the client. A session from the release before had NULL for `ssl`, and got 0A000 for `ssl_is_used()`.

**Cause.** That release's checkpoint does not have the handshake's result, and nothing else was asked.

**Fix.** The inherited connection tells whether it has TLS. Its version and cipher stay NULL.

**Not covered.** A TLS connection that could not leave the old process comes through a socket pair, and stays unknown.

**Test.** `TestAnInheritedConnectionTellsWhetherItIsSecure`. The tester's case needs the program of the release before, which CI lacks, and passed once by hand.
