# A timeout of the prelude ended the session

Status: fixed
Cases: none

**Found by** a tester, a model, with the checker of clients' records: 22 sessions got FATAL 08006, all with `log_statement = all`, beside sessions whose `statement_timeout` was 1 to 3 ms. One had no timeout of its own.

**Cause.** A prelude starts under the timeout that the backend's last session has left, and ends under the session's own. No statement can lift a timeout without running under it.
Three failed preludes were taken for a setting that the server refuses, whatever the error.

**Fix.** 57014 says nothing about the settings. The request tries other backends, at least two, until the session's own timeout has passed. Then it gets 57014, and the session goes on. With no timeout, the limit on its waits applies.

**Cost.** Each failed prelude closes a backend, as before. That also takes the other session's timeout out of the pool.

**Left.** A session that is tied to its backend still ends if a prelude fails there. It seldom has one.

**Test.** `TestAPreludeThatTimesOutEndsNoSession` in the relay.
