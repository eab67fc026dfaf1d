# Holders of advisory locks end when the primary's host falls silent

Status: open
Cases: `silent_host_ends_lock_holders`, `patroni_ends_lock_holders`

**Found by** the developers. Such a holder gets FATAL 08006, where one whose postmaster was killed goes on.

**Cause.** Nothing shows that its backend had the lock until the server ended. It may have been terminated first, and another session may then have had the lock.

**Tried.** `proxy.retake_unproven_locks` goes by the WAL alone. It misses a taker who wrote nothing, so [it is off](../advisory-locks.md#why-unproven-ends-are-off).

**Under Patroni** every failover ends them, since nothing has taken the locks before the promotion.
