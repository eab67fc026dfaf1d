# What is done on a direct connection can be shown, and then lost

Status: open
Cases: `direct_cancel_shows_commit`, `direct_alter_system_lost`, D14

**Found by** the developers, and since reproduced. A direct connection cancelled a commit's wait for the standbys. A client of a proxy counted the row, and the failover lost it. An `ALTER SYSTEM` that the server had answered was lost too.

**Cause.** No proxy sees these statements, and the server acts before its agent can know.

**Not tried.** Holding every reply of the primary until the quorum has the log would close the first. It [doubles the time of a short transaction](../cut-waits.md). For the second, [nothing of ours runs](../server-settings.md#an-acknowledgement-that-holds) before the answer.

**No fix is possible for the second.** When the server answers, the value is in one file on one host, and in no log. If that host is lost then, no other has anything to go by.
Only refusing the statement would help. `allow_alter_system` does that from PostgreSQL 17 on, but for the proxies' clients too.

**Test.** Both cases are expected failures in `test/known`.
