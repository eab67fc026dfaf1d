# What is done on a direct connection can be shown, and then lost

Status: open
Cases: `direct_cancel_shows_commit`, `direct_alter_system_lost`, D14

**Found by** the developers, and since reproduced. A direct connection cancelled a commit's wait for the standbys. A client of a proxy counted the row, and the failover lost it. An `ALTER SYSTEM` that the server had answered was lost too.

**Cause.** No proxy sees these statements, and the server acts before its agent can know.

**Tried, for the first.** The agent said Hold in every frontier, as it does under Patroni, so that each reply of the primary waited until the quorum had all that was flushed. The case passed. It was not kept:

- No open transaction could take a step while one commit waited for the standbys. `TestCommitsThatNoStandbyHasAreNotAcknowledged` requires that, and failed. So did `TestResultIsCutInTheMiddle`, since a held result leaves only by the megabyte, and `TestANoticeAheadOfAWriteTellsOfNoLock`.
- `pgbench -N` took 11 to 25 ms in place of 2.4 to 4.0 with one client, and 21 to 47 in place of 6.2 to 8.2 with eight. Those are four runs of 2 s each, on PostgreSQL 18 and a shared machine at a load of about 150. A calmer one had [doubled it](../cut-waits.md).

Nothing cheaper is exact. The server keeps no trace of a cut wait, so under load no query can tell such a commit from one that waited. To hold only while a direct connection exists misses one that logs in and signals within a lease.
What is left to try is to hold always, and have the agent search a stalled log for commits that the primary already shows, so that replies go out if there is none.
The same gap lets [a statement that sends rows elsewhere](dblink-sends-unsafe-rows.md) pass on such a commit.

**Not tried.** For the second, [nothing of ours runs](../server-settings.md#an-acknowledgement-that-holds) before the answer.

**No fix is possible for the second.** When the server answers, the value is in one file on one host, and in no log. If that host is lost then, no other has anything to go by.
Only refusing the statement would help. `allow_alter_system` does that from PostgreSQL 17 on, but for the proxies' clients too.

**Test.** Both cases are expected failures in `test/known`.
