# A primary serves a tablespace that went back to when its agent was down

Status: open
Cases: `agentless_primary_takes_old_tablespace`

Found by the developers.

**How it shows.** The node starts, and a table has 0 of the 20 rows that a direct connection wrote.

**Cause.** The snapshot has the newest stamp, and the log that [would show its age](tablespace-old-since-last-stamp.md) is gone. A primary runs no command after a checkpoint, so it cannot stamp as a standby does. No fix has been tried.
