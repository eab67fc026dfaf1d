# A standby replayed into a directory that its host shares with the primary's

Status: fixed
Cases: `tablespace_shared_by_hosts`

**Found by** the developers: it is what [the stamps](tablespace-shared-directly.md) left. Staged with a mount namespace for each node.

**How it showed.** A standby that was behind replayed `CREATE TABLESPACE` and `ALTER DATABASE ... SET TABLESPACE` in one go, over the primary's files. The primary had none of 10,000 rows.

**Cause.** The agent looked for other nodes' stamps every 50 ms, and replay did not wait for that.

**Fix.** `postgres/held.go`. The agent asks the kernel (inotify with `F_SETSIG`) to send the process that replays `SIGSTOP` when `pg_tblspc` gets an entry, so it stops within that call. The request lies in the server's lifeline, and outlasts the agent.
It goes on if the directory is empty and the primary does not see a stamp made there. Otherwise the server is ended, and the link removed. A start checks the log that the server already has.

**Turned down.** A read-only `pg_tblspc` on standbys restarts them all for each tablespace, keeps dropped links, and breaks a plain base backup. A check in the proxy misses direct connections and standbys that are down.

**Cost.** One inotify instance for each server. Replay waits up to 50 ms and one query at each new tablespace, while commits go on. A start reads the log since its checkpoint once more. A standby refuses a location that has leftover files, as a primary does.

**A first try** used `F_NOTIFY`, which the kernel drops with the process that asked. The case still lost its rows while the standby's agent was dead.

**Left.** A server that an earlier release started is held only while its agent runs. A directory that comes to be shared later, by a mount, is caught only by the stamps.

**Tests.** `TestAStandbyReplaysNothingIntoADirectoryThatItsPrimaryUses`, `TestReplayWaitsAtANewTablespaceUntilTheAgentIsBack` and `TestAStandbyGoesOnThroughATablespaceOfItsOwn`.
