# KILL, PAUSE and SHOW CLIENTS missed the sessions that an upgrade had left behind

Status: fixed
Cases: `kill_misses_old_process`, D44

**Found by** the developers, and since reproduced. After a live upgrade, a pinned session went on writing after `KILL`.

**Cause.** It stays in [the old process](../live-upgrade.md), and the console belongs to the new one.

**Fix.** The old process offers its successor a socket for orders, among its listeners, so the hand-over's format is unchanged. The console sends `KILL`, `PAUSE`, `RESUME` and the listing there first, and each process passes them further back.

**Left.** A process of commit 3599dc4 offers no such socket. A session that is between two processes at that moment can escape a `KILL`.

**Cost.** `SHOW CLIENTS` has one more column. These commands fail after 5 s while an old process is frozen.

**Test.** `TestTheConsoleReachesSessionsInOldProcesses` in `test/operate`.
