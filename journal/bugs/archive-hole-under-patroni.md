# Under Patroni, a failover left a hole in the archive

Status: fixed
Cases: K2 and K3, under Patroni

**Found by** the developers, by reading, and since reproduced.

**Cause.** With `archive_mode = on`, a standby marks what it receives as archived, so nobody archived what the lost primary had not. Patroni alone has that fault too.

**Fix.** `observe/archive.go`. The primary's watermark says what the archive may lack. Its successor runs `archive_command` for each such file through `COPY ... TO PROGRAM`, as the server's user and in its data directory, and hands on what is still refused.
That goes past the archiver, which a refused duplicate would stop for good. A former primary that is promoted again may still have such a file on its list, and the agent takes it off once the archiver has failed at it.

**Cost.** One session and four queries a second on a primary that archives. A file that the last primary archived in its last 0.4 s is offered again, and if the command refuses that, `holdfast check` warns.

**Left.** `archive_library` cannot be called from SQL. A backlog beyond `wal_keep_size` is gone, and is reported. A primary that archives a file and dies before it has said so, followed by the one that first had that file, leaves a duplicate before the archiver.

**Test.** `TestANewPrimaryArchivesWhatTheLastHadNot` in `test/patroni`.

## Two quick failovers and a subscription: no bug

A new primary's worker does confirm a row that its own standby lacks. That was staged on Patroni 3.0.2, and the primary was killed. Patroni did not promote the standby:
it empties its list of synchronous standbys before a promotion, and lists one again only once that has the new primary's log. Only a forced failover loses the row, and the agents then refuse to serve.
Patroni 4's quorum mode was not tried.
