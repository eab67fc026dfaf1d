# Under Patroni, a hole in the archive was forgotten

Status: fixed
Cases: `patroni_forgets_archive_hole`, `patroni_copied_standby_leaves_hole`, `patroni_backlog_only_on_the_primary`

**Found by** the tester of the operator's tools, a model. A standby that had been copied anew during an outage of the archive was promoted. A restore had 0 of 6 commits, and the warning went at the agent's restart.

**Cause.** The list of files that the primary lacks was only in its agent's memory.

**First fix.** They stay in the watermark. So a later agent warns too, and a later primary that has them archives them. They leave it once the primary has the label of a later base backup. No server keeps log for them, since that could fill its disk.

That reported the hole and did not fill it, though two other servers had the files.

**Second fix.** `observe/fetch.go`. Every server is to hold the backlog, so an agent whose server lacks some of it reads that from the others, into `pg_wal/holdfast_backlog`.
The reading is `archiver.Peer`, which Holdfast's own agents use too. It now also checks that a segment still has its name after it was read, since a recycled one is written to again.
A peer counts only if its cluster, timeline and ancestry are this server's, and its log has passed the segment's end. The primary offers a file as soon as it has arrived.

Only the last option was built; the others were argued.

| Option | Verdict |
|---|---|
| Have the peer run `archive_command` | No bytes move, but a standby has no archiver for `archive_library`, and the files stay on one server while the archive is down |
| Fetch only after the promotion, as Holdfast's own agents do | Too late if every standby was copied and the primary is lost. Patroni's `pg_rewind` also removes a former primary's files |
| Hold `Keep` at the missing files for a minute, then give up | A peer that returns later has its copies removed. With no limit, every disk fills for a file that nobody has |
| **Fetch in any role, and name the span of the missing files in the watermark** | Whoever has one of those keeps a copy, and no log in between. So the search needs no time limit |

The agent may have no right to the data directory, so the server writes the file. `lo_export` cannot run on a standby, and a literal in `COPY` would put log into the server's error log.
So each 512 kB goes into a setting as a parameter, and `COPY ... TO PROGRAM 'base64 -d'` appends it. The file gets its name once its size is right and it is synced.

**Cost.** One login when a server starts or an epoch opens. While a file is missing, its agent asks the others again, at first after 1 s and in the end every 8 s.

**Limit.** Log that no server has is gone, as when the primary's disk is lost before any copied standby has fetched it. `holdfast check` names it until a base backup.

**Tests.** The cases. `patroni_forgets_archive_hole` got its hole from the copy alone, so it now removes two segments from every server, and later puts one back on a standby.
The finder's also restored the backup, and passed. The one in CI checks in its place that a new backup ends the warning.
