# An old primary took minutes to return

Status: fixed
Cases: D39

**Found by** the runs on separate machines. A rejoin took 1.5 to 3.5 minutes, and clients got 53300 while the new primary served three copies.

**Cause.** `pg_rewind` fetches all of `pg_wal`, and it read from the primary.

**Fix.** [A rewind of our own](../rewind.md) takes only what has diverged, from a standby, in 2 to 6 s. It depends on the text of `pg_waldump` and on the layout of pages and the control file.

**Test.** `TestRewindTakesFromAStandbyOnlyWhatHasDiverged` in `internal/agent/postgres`.
