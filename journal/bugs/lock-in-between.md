# A lock that BETWEEN took twice was counted once

Status: fixed
Cases: `lock_in_between_counted_once`

**Found by** the tester of clients, a model. After a failover one unlock freed it.

**Cause.** Each call in a lock statement's text was taken to be made at most once. The parser writes out the operand of `BETWEEN`, and that of `.*`, several times.

**Fix.** A statement with either is no lock statement, so its locks are kept uncounted.

**Cost.** After a failover its unlock gets 08006.

**Test.** The table in `internal/session/advisory_test.go`.
