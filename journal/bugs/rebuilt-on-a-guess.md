# Standbys gave up the only other copies of commits

Status: fixed
Cases: `bulk_load_wipes_standbys`, `bulk_load_then_crash`, `tablespace_wipes_standbys`, `lagging_standby_wiped`, `paused_standby_wiped`, `log_text_condemns_data`

**Found by** the testers of the operator's tools, the cluster side and the guards, all models. One large INSERT, or one `CREATE TABLESPACE`, made both standbys delete their databases. One lost disk then lost everything, and one crash kept the cluster down.

**Cause.** Each node decided alone, by a count of failed starts, a timer that fed the same count, its replay position or words in the log. The primary also dropped log that its quorum had yet to receive.

**Wrong guess.** Five of the cases passed once a rebuild compared files in place. But it still removed the log first, and a directory in that state is no database.

**Fix.** [The gate](../data-gate.md): a rebuild needs the primary's leave. The slots that the quorum needs stay, and "far behind" is measured from the quorum. A standby is too far behind by what it has flushed, as confirmed after detaching.
One that does not stream is restarted. A missing tablespace directory, a permission, and a logical slot under too low a `wal_level` no longer count as damage, nor does anything that the server logs for a client.
A copy keeps an empty `pg_wal` link, which it used to refuse.

**Cost.** In [the gate's entry](../data-gate.md#what-it-costs).

**Tests.** `leave_test.go` in `internal/cluster`. `TestThePrimaryKeepsTheLogThatItsQuorumLacks` and `TestALogicalSlotNeitherCondemnsTheDataNorOutlivesItsPrimary` in `internal/agent/postgres`.
