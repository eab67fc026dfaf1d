# KILL and CONNECTION LIMIT miss some clients

Status: open
Cases: `kill_misses_old_process`, `connection_limit_counts_backends`, D43 (the limit), D44

**Found by** the developers, and since reproduced.

| How it shows | Cause |
|---|---|
| After a live upgrade, a pinned session goes on writing after `KILL`. `PAUSE` and `SHOW CLIENTS` miss it too | It stays in [the old process](../live-upgrade.md), and the console belongs to the new one |
| A role with a `CONNECTION LIMIT` of 2 has three clients | The server counts backends, and no proxy counts a role's clients across the fleet |

**Not tried.** The new process could pass the console's commands on to the old.

**Test.** Both cases are expected failures in `test/known`.
