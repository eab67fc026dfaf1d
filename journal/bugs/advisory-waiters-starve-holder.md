# Waiters for an advisory lock took every backend from its holder

Status: fixed
Cases: `advisory_waiters_starve_holder`

**Found by** a review of commit 3599dc4. On a budget of 4, with 15 waiters, the holder's second connection got 53300.

**Cause.** The cap on pins leaves a quarter of the share free. But a session that waited for room under the cap kept the backend that it had just been given.

**Fix.** It gives that back after 50 ms, if others queue, and keeps its place. To do so at once would let every newcomer pass those who wait.

**Test.** `TestThoseWhoWaitToPinLeaveABackendForOtherWork` in `internal/relay`.
