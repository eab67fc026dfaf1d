# Data directories that a tool has left unfinished

**Decision.** A data directory that is brought to a new cluster must agree with each account that it has of itself: its control file, its manifest, its catalog and `pg_upgrade`'s log.

## The problem

After a failed `pg_upgrade`, the agent adopted the new directory and served a database with no tables. PostgreSQL starts on much of what a tool leaves half done.

## What each tool leaves

Tried with the tools of 18 on a database of 200 tables. Each was killed part of the way.

| Tool | It leaves | Refused by |
|---|---|---|
| `initdb`, at three points | A server that has not stopped | The state in the control file, as before |
| `pg_upgrade` | A sound database that lacks tables | Its logs, unless the last says "Upgrade Complete" |
| `pg_upgrade --check` | An empty database, and no logs | The last start had `-b`, and no OID has been used |
| `pg_basebackup` | No control file. By its documentation, so does pgBackRest's restore, which was not tried | That |
| `pg_combinebackup` | Here, no `PG_VERSION`. It goes by the order of the directory | That, or `backup_manifest.tmp`, or the catalog |
| `pg_rewind`, at two points | A control file that says "shut down", and some of the source's files | A file that is newer than the control file |
| `pg_rewind`, run to its end | A standby | Its label |
| `cp`, `tar` and the like, not tried but for files taken away by hand | Any part of the files | The manifest's sizes, and a file for each relation in each database's catalog |

**A wrong guess.** A rewind that had ended was meant as the control. The agent served it with rows from before the source's updates. PostgreSQL by itself did the same, when it was started with no `standby.signal`.

## Turned down

- **Telling from the times of files whether a later `pg_upgrade` has succeeded.** A run that succeeds deletes only its own logs, so those of an earlier failure stay. But a later `--check` leaves the same times. The operator deletes the folder.
- **Comparing times in every directory.** `cp -r` writes the control file before others. They are compared only if `PG_VERSION` is older than the last checkpoint, which shows that they were kept.
- **`pg_verifybackup`.** It objects to the settings files that a restore has to edit, and with checksums it reads the whole database during an outage. Argued only.

## Cost and limit

An adoption starts one single user's server for each database. Those run with archiving off, since each would otherwise begin a new segment.
A copy with no manifest, which has every relation's first file but lacks the end of one, agrees with all that it says of itself. So does a rewind that was cut short and then copied without its times. PostgreSQL takes both too.
