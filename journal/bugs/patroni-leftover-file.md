# Under Patroni, a former primary kept a lost table's file

Status: fixed, up to 65,536 OIDs
Cases: `patroni_leftover_file_spoils_new_table`; open: `patroni_leftover_file_beyond_skipped_oids`

**Found by** a tester, a model. A committed table of three rows was empty after a switchover to the former primary.

**Cause.** That of [the same bug without Patroni](leftover-file-spoils-new-table.md). The former primary's log had not diverged, so Patroni did not rewind it, and the new primary issued the lost file's number again.

**Options.** Only the last was built.

| Way | Verdict |
|---|---|
| Compare the files, as Holdfast's own agent does | Patroni starts the server without asking, so replay may have reused the number by then. Nor can the agent keep it from being promoted |
| Delete the leftover files | The same race, and a wrong guess destroys a table |
| **The new primary skips the numbers** | Needs nothing of the former primary, which may be down for days, and covers every kind of file |

**Fix.** Before an epoch opens on a new timeline, the agent uses up 65,536 OIDs by `pg_nextoid` (`internal/agent/observe/oids.go`). The barrier then makes that safe.

**Cost.** Each promotion takes about 0.1 s longer: 0.09 to 0.14 s of CPU in three runs each on PostgreSQL 15 and 18.

**Left.** Nothing tells the new primary how many OIDs went by after the last WAL that was written. Catalog rows fill WAL pages, which the WAL writer writes every 0.2 s, and the log has then diverged.
Toasted values of temporary and unlogged tables do not, so over 128 MB of them with no commit in the whole cluster can pass the limit. The open case does that by `pg_nextoid`. A larger skip only moves the limit, and lengthens each failover.
The number also comes round again when the OIDs wrap, and a direct client can take it before the agent has skipped it.

**Test.** The case.
