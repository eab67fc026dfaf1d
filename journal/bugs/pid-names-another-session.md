# A session's PID cancelled another session, or nobody

Status: fixed
Cases: `cancel_by_backend_pid`, K13

**Found by** a review of commit 3599dc4.

**Cause.** The driver was given a random number, and `pg_backend_pid()` that of whichever backend ran it. A read on a replica was in no list of the primary's.

**Fix.** A session has [one PID](../session-pids.md) everywhere. Statements that list or signal sessions first ask every proxy, and stored code that uses PIDs gets 0A000.

**Test.** `TestASessionHasOnePID` in `test/protocol`.
