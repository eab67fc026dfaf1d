# Telling autovacuum's commits from a notifier's

**Problem.** A commit with no marker may have notified, or have had an advisory lock, so one just before a crash ended every listener and holder of its database. An automatic `ANALYZE` is such a commit.

| Option | Verdict |
|---|---|
| Something in the commit record | None was found that tells a worker from a session. `NOTIFY` logs nothing |
| Its rows are all in `pg_statistic`, or changed in place | Not enough. A proxy's client can run `DO $$BEGIN ANALYZE t; NOTIFY c; COMMIT; END$$`, which has no marker either |
| That, and the log has no record of a call | Not enough. A long call's record lies before the part that is read |
| **That, and the proxy has heard of no exposure since the backend's last sign of life** | Chosen. A call that began before that sign had its exposure in the frontier of then, and a later one has its record in the part that is read |

A proxy's word alone would not do either: one that is cut off hears of no exposure.

**What it takes on trust.** A direct connection's transaction that only analyzes and notifies passes for autovacuum, and so does an index's function that notifies. By default only the host's superuser connects directly.

**Cost.** A comparison for each frontier, and one more aggregate in the search of the log.

**Test.** `autovacuum_ends_listeners_and_holders` has autovacuum's commit and both kinds of call. `TestTheDrillsHoldersAndListenersGoOn` runs with autovacuum again and excuses nothing.
In 30 runs on three shared cores, no failover ended a holder or a listener. Two of those runs failed, as their clients never worked off their backlog, while two simulations and two other clusters shared the cores.
