# Under Patroni, a failover left a hole in the archive

Status: fixed
Cases: K2 and K3, under Patroni; `patroni_archive_fails_twice`

**Found by** the developers, by reading, and since reproduced.

**Cause.** With `archive_mode = on`, a standby marks what it receives as archived, so nobody archived what the lost primary had not. Patroni alone has that fault too.

**Fix.** `observe/archive.go`. The primary's watermark says what the archive may lack. Its successor runs `archive_command` for each such file through `COPY ... TO PROGRAM`, as the server's user and in its data directory, and hands on what is still refused.
That goes past the archiver, which a refused duplicate would stop for good. A former primary that is promoted again may still have such a file on its list, and the agent takes it off once the archiver has failed at it.

`archive_library` cannot be called from SQL, so there the agent puts the files on the archiver's list. One at which the archiver fails comes off it, and goes back later.
`observe/keep.go` has every server keep the backlog, through a temporary slot. Log is no longer kept for a file that was refused five times, each just after the archive took another and with the backlog no shorter, or once the watermark is 1 GiB behind: either could otherwise fill a disk for good.

**A first try** gave up on a file at the first such refusal, and offered it only after a pause. The tester of that fix, a model, lost a backlog to two outages in a row: `patroni_archive_fails_twice`.

**Cost.** One session and four queries a second on a primary that archives. On each server one more session and one slot, and while the archive is down a standby keeps as much log as the primary.
A file that the last primary archived in its last 0.4 s is offered again, and if that is refused, `holdfast check` warns.

[A restart behind a long backlog](patroni-backlog-outlives-its-agent.md) needed a fix of its own.

**Tests.** `TestANewPrimaryArchivesWhatTheLastHadNot` and `TestALibraryArchivesABacklogBeyondWalKeepSize` in `test/patroni`, and `TestLogIsKeptForAFileThatMeetsOutageAfterOutage` in `internal/observe`.

## Two quick failovers and a subscription: no bug

A new primary's worker does confirm a row that its own standby lacks. That was staged on Patroni 3.0.2, and the primary was killed. Patroni did not promote the standby:
it empties its list of synchronous standbys before a promotion, and lists one again only once that has the new primary's log. Only a forced failover loses the row, and the agents then refuse to serve.
Patroni 4's quorum mode was not tried.
