# A statement was replayed without the lock that its request was about to free

Status: fixed

**How it showed.** In the relay's simulation, a session sent a read and `pg_advisory_unlock` in one Query, and lost its backend. The replay ran the read without the lock. A write would have done the same.

**Cause.** A lock whose release was on its way is not taken again, since another session may have had it. That took no account of the statements between the client's last answer and the release.

**Fix.** Such a release counts only if it is the first statement that the client awaits. Otherwise the session ends with 08006.

**Test.** `TestPromisesHoldForEveryKindOfTraffic`, and the holder with a write in `TestAdvisoryLocksAcrossAFailover`.
