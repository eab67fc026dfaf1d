# Under Patroni, a restart behind a long backlog leaves a hole in the archive

Status: open
Cases: `patroni_backlog_outlives_agent`

**Found by** the developers, while [closing the other holes](archive-hole-under-patroni.md).

**Cause.** The slot ends with its agent or server, and a new one cannot begin before the last restartpoint. So such a restart, behind a backlog beyond `wal_keep_size`, still leaves a hole at the next failover, which is reported.
Patroni drops a lasting slot unless its own configuration says otherwise, and a standby with `archive_mode = on` removes a segment whatever its mark in `archive_status`. Copying the backlog aside was not tried.

**Test.** The case is an expected failure.
